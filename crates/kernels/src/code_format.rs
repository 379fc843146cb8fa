//! How many bits encode a residual, and which of them a scan reads.
//!
//! A scan is bound by the bytes that it reads, and nearly all entries are far from the result. So a
//! code can be *split*: a scan reads the first signs, and the others, the *refinement*, are read only
//! for the few entries that the scan does not rule out.
//!
//! The signs form *planes*, with one for each dimension. Each plane has the signs of what the earlier ones
//! leave of the residual, and half the weight of the previous one. The last plane can be incomplete.

use half::f16;

/// The weight of the first plane, in standard deviations of a value. It suits two or three planes.
pub(crate) const FIRST_PLANE_WEIGHT: f32 = 1.12;

/// Returns the mean product of a standard normal variable and its value in `plane_count` planes, and the
/// mean square of that value.
fn compute_plane_moments(plane_count: usize) -> [f32; 2] {
    const STEP: f32 = FIRST_PLANE_WEIGHT / 64.0;
    let mut moments = [0.0; 2];
    for value in (0..320).map(|index| (index as f32 + 0.5) * STEP) {
        let level = (0..plane_count).fold(0.0, |level: f32, plane| {
            level + (FIRST_PLANE_WEIGHT / (1 << plane) as f32).copysign(value - level)
        });
        let probability = (-0.5 * value * value).exp() * STEP * std::f32::consts::FRAC_2_PI.sqrt();
        moments[0] += probability * level * value;
        moments[1] += probability * level * level;
    }
    moments
}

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
    /// The words of signs in a refinement.
    sign_word_count: u16,
    /// Whether the last value of a vector is stored in the refinement too.
    pub(crate) stores_last_value: bool,
    /// The value of a sign of the first plane in an unbiased estimate, in standard deviations.
    pub(crate) sign_weight: f16,
    /// See [`CodeWidth::get_relative_variance`]. Both are zero unless the format is split.
    relative_variance: f16,
}

impl CodeFormat {
    /// Creates a format whose whole codes are scanned.
    pub fn new(dimension: usize, width: CodeWidth) -> Self {
        Self {
            dimension,
            width,
            scanned_dimension: dimension,
            sign_word_count: 0,
            stores_last_value: false,
            sign_weight: f16::ZERO,
            relative_variance: f16::ZERO,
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

    /// Creates codes of `sign_count` signs, of which the first `scanned_dimension` are scanned. Panics unless
    /// both are multiples of 32, with `dimension` between them.
    pub fn split(dimension: usize, scanned_dimension: usize, sign_count: usize) -> Self {
        assert!(
            (scanned_dimension..=sign_count).contains(&dimension)
                && (scanned_dimension | sign_count).is_multiple_of(32),
            "cannot scan {scanned_dimension} of {sign_count} signs in {dimension} dimensions"
        );
        let longer_share = (sign_count % dimension) as f32 / dimension as f32;
        let [shorter, longer] =
            [0, 1].map(|extra| compute_plane_moments(sign_count / dimension + extra));
        let [product, square] =
            [0, 1].map(|index| shorter[index] + longer_share * (longer[index] - shorter[index]));
        Self {
            scanned_dimension,
            sign_word_count: ((sign_count - scanned_dimension) / 32) as u16,
            sign_weight: f16::from_f32(FIRST_PLANE_WEIGHT / product),
            relative_variance: f16::from_f32(square / (product * product) - 1.0),
            ..Self::new(dimension, CodeWidth::One)
        }
    }

    /// Makes each refinement also hold the last value of its vector. See [`get_last_value`](crate::get_last_value).
    pub fn with_last_value(self) -> Self {
        Self {
            stores_last_value: true,
            ..self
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
        usize::from(self.sign_word_count) + usize::from(self.sign_word_count > 0)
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
        let variance = match self.sign_word_count {
            0 => self.width.get_relative_variance(),
            _ => self.relative_variance.to_f32(),
        };
        (variance / self.dimension as f32).sqrt()
    }

    /// Returns that error for the estimate of a scan.
    pub fn get_scan_error(self) -> f32 {
        let variance = 1.0 + self.width.get_relative_variance();
        (variance / self.scanned_dimension as f32 - 1.0 / self.dimension as f32).sqrt()
    }
}
