//! The types in which a collection stores vector components, and the conversions between them.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use bytemuck::Pod;
use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::validation::quote;

/// Unaligned components are converted through an aligned buffer of this length.
const CHUNK_LENGTH: usize = 256;

/// The type of the stored components. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VectorType {
    /// IEEE 754 binary32.
    #[default]
    Float32,
    /// IEEE 754 binary16.
    Float16,
}

impl VectorType {
    /// Returns the name used in the public API.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Float32 => "float32",
            Self::Float16 => "float16",
        }
    }

    /// Parses the value of a gRPC field, in which empty text stands for the default.
    pub fn parse_field(name: &str) -> Result<Self, Error> {
        match name {
            "" => Ok(Self::default()),
            name => name.parse(),
        }
    }

    /// Returns the size of one component.
    pub const fn get_component_bytes(self) -> usize {
        match self {
            Self::Float32 => size_of::<f32>(),
            Self::Float16 => size_of::<f16>(),
        }
    }

    /// Returns the nearest value of this type, which is infinite on overflow.
    pub fn round_component(self, component: f32) -> f32 {
        match self {
            Self::Float32 => component,
            Self::Float16 => f16::from_f32(component).to_f32(),
        }
    }

    /// Returns `vector` as a row stores it, unless that is `vector` itself, zero or infinite.
    #[inline]
    pub fn round_vector(self, vector: &[f32]) -> Option<Vec<f32>> {
        if self == Self::Float32 {
            return None;
        }
        let mut bytes = Vec::new();
        append_as_float16(bytemuck::cast_slice(vector), &mut bytes);
        Some(self.decode_vector(&bytes).into_owned())
            .filter(|rounded| rounded != vector && self.find_max_magnitude(&bytes).is_normal())
    }

    /// Returns the components in `bytes`. It borrows aligned float32 values.
    #[inline]
    pub fn decode_vector(self, bytes: &[u8]) -> Cow<'_, [f32]> {
        match self {
            Self::Float32 => align_components(bytes),
            Self::Float16 => align_components::<f16>(bytes).to_f32_vec().into(),
        }
    }

    /// Returns the largest magnitude among the components in `bytes`, or NaN if one is NaN.
    #[inline]
    pub fn find_max_magnitude(self, bytes: &[u8]) -> f32 {
        // Magnitudes are ordered like their bits. SSE2 compares only signed integers.
        match self {
            Self::Float32 => {
                let bits = bytes.as_chunks().0.iter();
                let bits = bits.map(|&bytes| i32::from_le_bytes(bytes) & i32::MAX);
                f32::from_bits(bits.fold(0, i32::max) as u32)
            }
            Self::Float16 => {
                let bits = bytes.as_chunks().0.iter();
                let bits = bits.map(|&bytes| i16::from_le_bytes(bytes) & i16::MAX);
                f16::from_bits(bits.fold(0, i16::max) as u16).to_f32()
            }
        }
    }
}

#[inline]
fn align_components<T: Pod>(bytes: &[u8]) -> Cow<'_, [T]> {
    bytemuck::try_cast_slice(bytes).map_or_else(
        |_| {
            let components = bytes.chunks_exact(size_of::<T>());
            components.map(bytemuck::pod_read_unaligned).collect()
        },
        Cow::Borrowed,
    )
}

/// Appends the components in `float32_bytes` to `output` as float16 values. Ties round to even on
/// every processor, so the state machine may depend on the result.
pub fn append_as_float16(float32_bytes: &[u8], output: &mut Vec<u8>) {
    let (mut components, mut rounded) = ([0.0_f32; CHUNK_LENGTH], [f16::ZERO; CHUNK_LENGTH]);
    output.reserve(float32_bytes.len() / 2);
    for chunk in float32_bytes.chunks(size_of_val(&components)) {
        let length = chunk.len() / size_of::<f32>();
        bytemuck::cast_slice_mut(&mut components[..length]).copy_from_slice(chunk);
        rounded[..length].convert_from_f32_slice(&components[..length]);
        output.extend_from_slice(bytemuck::cast_slice(&rounded[..length]));
    }
}

impl fmt::Display for VectorType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl FromStr for VectorType {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        [Self::Float32, Self::Float16]
            .into_iter()
            .find(|vector_type| vector_type.as_str() == name)
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "vector_type must be float32 or float16, got {}",
                    quote(name)
                ))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_equals_the_software_conversion_around_every_tie() {
        let components = Vec::from_iter((0..f16::MAX.to_bits()).flat_map(|bits| {
            let tie = f16::from_bits(bits)
                .to_f32()
                .midpoint(f16::from_bits(bits + 1).to_f32());
            [tie.next_down(), tie, tie.next_up(), -tie]
        }));
        // The first byte makes the components unaligned.
        let mut bytes = vec![0];
        append_as_float16(bytemuck::cast_slice(&components), &mut bytes);
        let expected = components
            .iter()
            .map(|&value| f16::from_f32_const(value).to_f32_const());
        assert!(
            expected.eq(VectorType::Float16
                .decode_vector(&bytes[1..])
                .iter()
                .copied())
        );
        assert_eq!(
            VectorType::Float16.find_max_magnitude(&bytes[1..]),
            65_504.0
        );
    }
}
