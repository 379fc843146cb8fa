//! NumPy columns, and the pairing of arrays with metadata files.

use super::foreign_files::{describe_rows, encode_npz};
use super::*;

/// Returns an archive with two vectors and the array `name`.
fn encode_archive(name: &str, array: &Vec<u8>) -> Vec<u8> {
    let vectors = encode_npy(&[2, 2], Order::C, vec![1.0_f32; 4]);
    encode_npz(&[("vector", &vectors), (name, array)])
}

#[test]
fn array_that_was_replaced_after_opening_is_refused() {
    for is_export_complete in [false, true] {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("rows.npy");
        export_random_rows(&path, 2);
        let array = fs::File::open(&path).unwrap();
        fs::remove_file(&path).unwrap();
        fs::remove_file(npy::get_metadata_path(&path)).unwrap();
        if is_export_complete {
            export_random_rows(&path, 2);
        }
        let result =
            npy::NpySource::from_file(array, &path, &Flags::parse_from(["import"]).input, 0);
        let error = result.err().unwrap();
        assert!(error.to_string().contains("was replaced"), "{error}");
    }
}

#[test]
fn archive_does_not_take_the_metadata_of_other_rows() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("rows.npz");
    let ids = encode_npy(&[2], Order::C, vec![7_i64, 9]);
    fs::write(&path, encode_archive("id", &ids)).unwrap();
    let metadata_path = npy::get_metadata_path(&path);
    fs::write(&metadata_path, "{\"id\":7,\"x\":7}\n{\"id\":8,\"x\":8}").unwrap();
    let flags = ["--metadata", metadata_path.to_str().unwrap()];
    for flags in [&flags[..], &[]] {
        let rows = read_file(&path, flags).unwrap();
        assert_eq!(rows[0].as_ref().unwrap().attributes, r#"{"x":7}"#);
        assert!(rows[1].as_ref().unwrap_err().contains("\"8\""), "{rows:?}");
    }

    fs::write(&path, encode_archive("y", &ids)).unwrap();
    let expected = [r#"7 {"x":7,"y":7}"#, r#"8 {"x":8,"y":9}"#];
    assert_eq!(describe_rows(read_file(&path, &[])), expected);
    fs::write(path.with_extension("npy"), "").unwrap();
    let error = read_file(&path, &[]).unwrap_err();
    assert!(error.to_string().contains("--metadata"), "{error}");
    assert_eq!(describe_rows(read_file(&path, &flags)), expected);
}

#[test]
fn archive_times_become_iso_8601_and_nat_is_absent() {
    for (dtype, value, expected) in [
        ("<M8[Y]", 54, Some("2024-01-01")),
        ("<M8[M]", -1, Some("1969-12-01")),
        ("<M8[W]", 1, Some("1970-01-08")),
        (">M8[D]", 19723, Some("2024-01-01")),
        ("<M8[m]", 61, Some("1970-01-01T01:01:00")),
        ("<M8[ns]", -1, Some("1969-12-31T23:59:59.999999999")),
        ("<m8[ms]", 1500, Some("PT1.5S")),
        ("<M8[Y]", 8030, None),
        ("<M8[W]", i64::MAX, None),
    ] {
        let mut times = Vec::new();
        let options = WriteOptions::new().dtype(npyz::DType::Plain(dtype.parse().unwrap()));
        let mut writer = options.shape(&[2]).writer(&mut times).begin_nd().unwrap();
        writer.extend([value, i64::MIN]).unwrap();
        writer.finish().unwrap();
        let rows = read_bytes(
            "rows.npz",
            encode_archive("x", &times),
            &["--first-id", "0"],
        );
        let attributes: Vec<_> = rows
            .unwrap()
            .into_iter()
            .map(|row| Some(row.ok()?.attributes))
            .collect();
        let expected = expected.map(|text| format!(r#"{{"x":"{text}"}}"#));
        assert_eq!(attributes, [expected, Some("{}".to_owned())], "{dtype}");
    }
}

#[test]
fn archive_column_may_have_axes_of_length_one() {
    for shape in [&[2, 1][..], &[1, 2], &[2, 1, 1]] {
        let bytes = encode_archive("x", &encode_npy(shape, Order::C, vec![7_i64, 8]));
        let rows = read_bytes("rows.npz", &bytes, &["--first-id", "0"]);
        assert_eq!(describe_rows(rows), [r#"0 {"x":7}"#, r#"1 {"x":8}"#]);
        let error = read_bytes("rows.npz", &bytes, &[]).unwrap_err();
        assert!(error.to_string().contains("--id-field"), "{error}");
    }
}

#[test]
fn float32_id_of_an_archive_keeps_its_digits() {
    let ids = encode_npy(&[2], Order::C, vec![123_456_792_f32, 1.0]);
    let rows = read_bytes("rows.npz", encode_archive("id", &ids), &[]);
    assert_eq!(describe_rows(rows), ["123456792 {}", "1 {}"]);
}

#[test]
fn appended_arrays_are_refused() {
    let bytes = encode_npy(&[1, 2], Order::C, vec![1.0_f32; 2]).repeat(2);
    let error = read_bytes("rows.npy", bytes, &[]).unwrap_err();
    assert!(
        error.to_string().contains("after its first array"),
        "{error}"
    );
}

#[test]
fn export_that_would_share_its_metadata_file_is_refused() {
    let directory = TempDir::new().unwrap();
    let result = create_sink(
        Format::Npy,
        Output::create(&directory.path().join("rows.mon"), true).unwrap(),
        [0, 1],
    );
    let error = result.err().unwrap();
    assert!(error.to_string().contains("must end in .npy"), "{error}");
}

#[test]
fn archive_value_that_is_not_utf8_makes_only_its_row_invalid() {
    let mut ids = Vec::new();
    let options = WriteOptions::<[u8]>::new().dtype(npyz::DType::Plain("|S2".parse().unwrap()));
    let mut writer = options.shape(&[2]).writer(&mut ids).begin_nd().unwrap();
    for id in [b"\xe9a", b"bc"] {
        writer.push(id).unwrap();
    }
    writer.finish().unwrap();
    let mut rows = read_bytes("rows.npz", encode_archive("id", &ids), &[]).unwrap();
    rows.remove(0).unwrap_err();
    assert_eq!(describe_rows(Ok(rows)), ["bc {}"]);
}

#[test]
fn archive_column_may_be_float16() {
    let values = [0.5, 2.5].map(npyz::half::f16::from_f32).to_vec();
    let bytes = encode_archive("x", &encode_npy(&[2, 1], Order::C, values));
    let rows = read_bytes("rows.npz", bytes, &["--first-id", "0"]);
    assert_eq!(describe_rows(rows), [r#"0 {"x":0.5}"#, r#"1 {"x":2.5}"#]);
}
