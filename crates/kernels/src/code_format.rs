//! How many bits encode a residual, and which of them a scan reads.
//!
//! A scan is bound by the bytes that it reads, and nearly all entries are far from the result. So a
//! code can be *split*: a scan reads the signs of the first dimensions, and the other signs, the
//! *refinement*, are read only for the few entries that the scan does not rule out.

/// Returns the uniform step that minimizes the squared error for a standard normal variable, and
/// the mean product of that variable and its code minus the offset.
pub(crate) const fn get_gaussian_quantizer(bits: usize) -> (f32, f32) {
    match bits {
        1 => (1.0, 0.3989),
        2 => (0.9957, 0.8849),
        _ => (0.3352, 2.9489),
    }
}

/// The number of bits that encode one dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CodeWidth {
    /// The sign only.
    One = 1,
    /// Four levels.
    Two = 2,
    /// Sixteen levels.
    Four = 4,
}

impl CodeWidth {
    /// Returns the variance that rounding adds to a standard normal variable, once it is unbiased.
    fn get_relative_variance(self) -> f32 {
        match self {
            Self::One => 0.571,
            Self::Two => 0.135,
            Self::Four => 0.0117,
        }
    }
}

/// The codes of rotated vectors of one dimension.
#[derive(Clone, Copy, Debug)]
pub struct CodeFormat {
    pub(crate) dimension: usize,
    pub(crate) width: CodeWidth,
    pub(crate) scanned_dimension: usize,
}

impl CodeFormat {
    /// Creates a format whose whole codes are scanned.
    pub fn new(dimension: usize, width: CodeWidth) -> Self {
        Self {
            dimension,
            width,
            scanned_dimension: dimension,
        }
    }

    /// Creates the unsplit format for rows. The error of an estimate falls with the dimension, so
    /// long vectors need fewer bits each.
    pub fn for_rows(dimension: usize) -> Self {
        let width = match dimension {
            ..64 => CodeWidth::Four,
            64..256 => CodeWidth::Two,
            256.. => CodeWidth::One,
        };
        Self::new(dimension, width)
    }

    /// Creates 1-bit codes whose first `scanned_dimension` signs are scanned and whose other signs
    /// are the refinement. Panics unless that is a multiple of 32, and at most `dimension`.
    pub fn split(dimension: usize, scanned_dimension: usize) -> Self {
        assert!(
            scanned_dimension <= dimension && scanned_dimension.is_multiple_of(32),
            "cannot scan {scanned_dimension} of {dimension} dimensions"
        );
        Self {
            scanned_dimension,
            ..Self::new(dimension, CodeWidth::One)
        }
    }

    /// Returns the 32-bit words of a code that a scan reads.
    #[inline]
    pub fn get_scanned_word_count(self) -> usize {
        self.scanned_dimension * self.width as usize / 32
    }

    /// Returns the 32-bit words of a refinement, which are none unless the format is split.
    #[inline]
    pub fn get_refinement_word_count(self) -> usize {
        let sign_word_count = (self.dimension - self.scanned_dimension) / 32;
        sign_word_count + usize::from(sign_word_count > 0)
    }

    /// Returns the words that [`Residual::encode`](crate::Residual::encode) appends for an entry.
    #[inline]
    pub fn get_word_count(self) -> usize {
        1 + self.get_scanned_word_count() + self.get_refinement_word_count()
    }

    /// A code times this and the norm estimates a value of the residual, scaled up to stand for the
    /// values that are not scanned.
    #[inline]
    pub(crate) fn get_level_scale(self) -> f32 {
        let mean_product = get_gaussian_quantizer(self.width as usize).1;
        (self.dimension as f32).sqrt() / (self.scanned_dimension as f32 * mean_product)
    }

    /// Returns the standard error of the dot product of two unit vectors, estimated from a whole code.
    pub fn get_standard_error(self) -> f32 {
        (self.width.get_relative_variance() / self.dimension as f32).sqrt()
    }

    /// Returns that error for the estimate of a scan.
    pub fn get_scan_error(self) -> f32 {
        let variance = 1.0 + self.width.get_relative_variance();
        (variance / self.scanned_dimension as f32 - 1.0 / self.dimension as f32).sqrt()
    }
}
