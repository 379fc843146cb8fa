//! Reads vectors from NumPy files.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

use npyz::{NpyFile, Order};
use tidegate_kernels::Matrix;

/// Reads a two-dimensional, row-major float32 or float64 array. Errors name `path`.
pub fn read_npy(path: impl AsRef<Path>) -> io::Result<Matrix> {
    let path = path.as_ref();
    read_matrix(path)
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn read_matrix(path: &Path) -> io::Result<Matrix> {
    let create_error = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    let file = NpyFile::new(BufReader::with_capacity(1 << 20, File::open(path)?))?;
    let &[_, dimension @ 1..=u64::MAX] = file.shape() else {
        let shape = file.shape();
        return Err(create_error(format!(
            "shape is {shape:?}, expected [rows, dimension > 0]"
        )));
    };
    if file.order() != Order::C {
        return Err(create_error(
            "order is Fortran, expected C (row-major)".into(),
        ));
    }
    let dtype = file.dtype().descr();
    let values = match file.try_data::<f32>() {
        Ok(values) => values.collect::<io::Result<_>>()?,
        Err(file) => file
            .data::<f64>()
            .map_err(|_| create_error(format!("dtype is {dtype}, expected float32 or float64")))?
            .map(|value| Ok(value? as f32))
            .collect::<io::Result<_>>()?,
    };
    Ok(Matrix {
        dimension: dimension as usize,
        values,
    })
}

#[cfg(test)]
mod tests {
    use npyz::{AutoSerialize, WriteOptions, WriterBuilder};

    use super::*;

    fn round_trip<T: AutoSerialize + Copy>(shape: &[u64], values: &[T]) -> io::Result<Matrix> {
        let file = tempfile::NamedTempFile::new()?;
        let options = WriteOptions::new().default_dtype().shape(shape);
        let mut writer = options.writer(file.as_file()).begin_nd()?;
        writer.extend(values.iter().copied())?;
        writer.finish()?;
        read_npy(file.path())
    }

    #[test]
    fn reads_float32_and_float64() {
        let matrix = round_trip(&[2, 2], &[1.0f32, 2.0, 3.0, 4.0]).unwrap();
        assert_eq!(matrix.get_row(1), [3.0, 4.0]);
        assert_eq!(
            round_trip(&[2, 2], &[1.0f64, 2.0, 3.0, 4.0]).unwrap(),
            matrix
        );
    }

    #[test]
    fn errors_name_the_wrong_shape_or_dtype() {
        let error = round_trip(&[2], &[1.0f32, 2.0]).unwrap_err();
        assert!(error.to_string().contains("shape is [2]"), "{error}");
        let error = round_trip(&[1, 2], &[1i32, 2]).unwrap_err();
        assert!(error.to_string().contains("i4"), "{error}");
    }
}
