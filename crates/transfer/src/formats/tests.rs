//! Round trips, ordinary variations, invalid rows and mutated files.

mod csv_files;
mod foreign_files;
mod numpy_files;
mod parquet_files;

use std::fs;
use std::sync::Arc;

use arrow_array::types::Float64Type;
use arrow_array::{
    ArrayRef, BinaryArray, BooleanArray, FixedSizeBinaryArray, Int64Array, ListArray, RecordBatch,
    StringArray, StructArray,
};
use clap::Parser;
use npyz::{Order, WriteOptions, WriterBuilder};
use rand::prelude::*;
use tempfile::TempDir;

use super::*;

const FILE_NAMES: [&str; 3] = ["rows.jsonl", "rows.parquet", "rows.npy"];
const CLEAN_LINES: &str = concat!(
    r#"{"id":"1","vector":[0.5,-2.0],"attributes":{"open":true,"team":"é"}}"#,
    "\n",
    r#"{"id":"2","vector":[0.1,3.0],"attributes":{}}"#,
    "\n"
);

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    input: InputArgs,
}

/// Returns each row, or its position and the cause.
fn read_file(path: &Path, flags: &[&str]) -> Result<Vec<Result<Upsert, String>>> {
    read_files(&[path.to_owned()], flags)
}

fn read_files(paths: &[PathBuf], flags: &[&str]) -> Result<Vec<Result<Upsert, String>>> {
    let args = Flags::parse_from(["import"].iter().chain(flags)).input;
    let mut rows = Vec::new();
    for file in list_input_files(paths, None)? {
        let mut source = open_source(&file, &args, 0)?;
        source.infer_column_types(VectorValidator {
            vector_type: VectorType::Float32,
            dimension: None,
            metric: Metric::L2,
        })?;
        while let Some(chunk) = source.read_rows()? {
            rows.extend(chunk.into_iter().map(|(position, row)| {
                row.map_err(|error| format!("{position}: {}", error.message))
            }));
        }
    }
    Ok(rows)
}

fn read_bytes(
    name: &str,
    bytes: impl AsRef<[u8]>,
    flags: &[&str],
) -> Result<Vec<Result<Upsert, String>>> {
    let directory = TempDir::new()?;
    fs::write(directory.path().join(name), bytes)?;
    read_file(&directory.path().join(name), flags)
}

fn read_clean_rows() -> Vec<Result<Upsert, String>> {
    let rows = read_bytes("rows.jsonl", CLEAN_LINES, &[]).unwrap();
    let expected = Upsert {
        id: "1".into(),
        vector: vec![0.5, -2.0],
        attributes: r#"{"open":true,"team":"é"}"#.into(),
    };
    assert_eq!((rows.len(), &rows[0]), (2, &Ok(expected)));
    rows
}

fn export_random_rows(path: &Path, row_count: usize) -> Vec<Result<Upsert, String>> {
    let mut random = StdRng::seed_from_u64(1);
    let create_row = |index| Row {
        tenant: String::new(),
        id: format!("\"{index}\"\n"),
        vector: (0..5)
            .map(|_| random.random::<f32>() * 10_f32.powi(random.random_range(-40..16)))
            .collect(),
        attributes: format!(r#"{{"a":[{index},null],"b":18446744073709551615}}"#),
        commit_timestamp: 1,
    };
    let rows: Vec<_> = (0..row_count).map(create_row).collect();
    let mut sink = create_sink(
        Format::resolve(None, path).unwrap(),
        Output::create(path, false).unwrap(),
        [row_count as u64, 5],
    )
    .unwrap();
    rows.chunks(7000)
        .for_each(|rows| sink.write_rows(rows).unwrap());
    assert!(!path.exists());
    sink.finish().unwrap();
    rows.into_iter()
        .map(|row| {
            Ok(Upsert {
                id: row.id,
                vector: row.vector,
                attributes: row.attributes,
            })
        })
        .collect()
}

#[test]
fn every_format_round_trips_exactly() {
    for row_count in [0, 1, 30_000] {
        let directory = TempDir::new().unwrap();
        for path in FILE_NAMES.map(|name| directory.path().join(name)) {
            let expected = export_random_rows(&path, row_count);
            assert!(read_file(&path, &[]).unwrap() == expected, "{path:?}");
            let error = Output::create(&path, false).err().unwrap();
            assert!(error.to_string().contains("--overwrite"), "{error}");
        }
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 4);
    }
}

#[test]
fn variations_of_json_lines_give_the_clean_rows() {
    let utf16: Vec<u8> = format!("\u{feff}{CLEAN_LINES}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let texts = [
        CLEAN_LINES.replace('\n', "\r\n"),
        format!("\u{feff}{CLEAN_LINES}"),
        CLEAN_LINES.replace('\n', "\n\n \t\r\n"),
        CLEAN_LINES.trim_end().to_owned(),
        CLEAN_LINES.replace(r#""1""#, "1").replace(r#""2""#, "2.0"),
        CLEAN_LINES
            .replace("0.1", "0.10000000149011612")
            .replace("3.0", "3"),
        CLEAN_LINES.replace(
            r#""attributes":{"open":true,"team":"é"}"#,
            r#""team":"\u00e9","open":true,"x":null"#,
        ),
        CLEAN_LINES.replace("{}", "null"),
        CLEAN_LINES.replace("{}", r#""{ }""#),
    ];
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(
            read_bytes("rows.JSONL", bytes, &[]).unwrap(),
            read_clean_rows()
        );
    }
    let renamed = CLEAN_LINES
        .replace("vector", "values")
        .replace("attributes", "metadata");
    let flags = ["--vector-field", "values", "--attributes-field", "metadata"];
    assert_eq!(
        read_bytes("rows.jsonl", renamed, &flags).unwrap(),
        read_clean_rows()
    );
}

#[test]
fn invalid_line_is_named_by_position_and_cause() {
    for (line, expected) in [
        (
            &br#"{"id":"a","values":[1]}"#[..],
            r#"one of "values", name it with --vector-field"#,
        ),
        (br#"{"vector":[1]}"#, r#"field "id" is missing"#),
        (br#"{"id":1.5,"vector":[1]}"#, "exact integer, got 1.5"),
        (br#"{"id":1e17,"vector":[1]}"#, "exact integer, got 1e17"),
        (
            br#"{"id":"a","vector":[1,NaN]}"#,
            "vector must be an array of float32 numbers",
        ),
        (
            br#"{"id":"a","vector":[1,1e30]}"#,
            "vector[1] must be finite",
        ),
        (
            br#"{"id":"a","id":"b","vector":[1]}"#,
            r#""id" appears twice"#,
        ),
        (
            br#"{"id":"a","vector":[1],"attributes":[]}"#,
            "attributes must be a JSON object",
        ),
        (
            br#"{"id":"a","vector":[1],"x":1,"attributes":{"x":2}}"#,
            r#""x" has different values"#,
        ),
        (
            br#"[{"id":"a","vector":[1]}]"#,
            "one JSON object on each line",
        ),
        (br#"{"id":"a","#, "one complete JSON object"),
        (
            b"{\"id\":\"\xe9\",\"vector\":[1]}",
            "byte 8 is not valid UTF-8",
        ),
        (&vec![b'x'; 33 << 20], "exceeds the limit"),
    ] {
        let mut rows = read_bytes(
            "rows.jsonl",
            [b"\n", line, b"\n", CLEAN_LINES.as_bytes()].concat(),
            &[],
        )
        .unwrap();
        let message = rows.remove(0).unwrap_err();
        assert!(
            message.starts_with("line 2: ") && message.contains(expected),
            "{message}"
        );
        assert_eq!(rows, read_clean_rows());
    }
}

fn encode_npy<T: npyz::AutoSerialize>(shape: &[u64], order: Order, values: Vec<T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    let options = WriteOptions::new()
        .default_dtype()
        .shape(shape)
        .order(order);
    let mut writer = options.writer(&mut bytes).begin_nd().unwrap();
    writer.extend(values).unwrap();
    writer.finish().unwrap();
    bytes
}

#[test]
fn npy_of_any_float_type_and_order_gives_the_same_rows() {
    let create_row = |id: &str, vector: [f32; 3]| {
        Ok(Upsert {
            id: id.into(),
            vector: vector.into(),
            attributes: "{}".into(),
        })
    };
    let values = [1.0_f32, 2.0, 3.0, 4.0, 5.0, 6.5];
    for bytes in [
        encode_npy(&[2, 3], Order::C, values.to_vec()),
        encode_npy(
            &[2, 3],
            Order::C,
            values.map(npyz::half::f16::from_f32).to_vec(),
        ),
        encode_npy(
            &[2, 3],
            Order::Fortran,
            vec![1.0_f64, 4.0, 2.0, 5.0, 3.0, 6.5],
        ),
    ] {
        assert_eq!(
            read_bytes("rows.npy", bytes, &[]).unwrap(),
            [
                create_row("0", [1.0, 2.0, 3.0]),
                create_row("1", [4.0, 5.0, 6.5])
            ]
        );
    }
}

#[test]
fn invalid_npy_is_named_by_cause() {
    let valid = encode_npy(&[100, 2], Order::C, vec![1.0_f32; 200]);
    for (bytes, expected) in [
        (
            encode_npy(&[2], Order::C, vec![1.0_f32; 2]),
            "shape must be (rows, dimension)",
        ),
        (encode_npy(&[1, 2], Order::C, vec![1_i32; 2]), "got '<i4'"),
        (valid[..500].to_vec(), "truncated"),
        (CLEAN_LINES.into(), "header"),
    ] {
        let message = read_bytes("rows.npy", bytes, &[]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let rows = read_bytes(
        "rows.npy",
        encode_npy(&[2, 1], Order::C, vec![1.0, 1e300]),
        &[],
    )
    .unwrap();
    assert!(
        rows[1]
            .as_ref()
            .unwrap_err()
            .starts_with("row index 1: vector[0] must be finite")
    );

    let metadata = tempfile::NamedTempFile::new().unwrap();
    fs::write(&metadata, "{\"id\":1}\n").unwrap();
    let error = read_bytes(
        "rows.npy",
        valid,
        &["--metadata", metadata.path().to_str().unwrap()],
    )
    .unwrap_err();
    assert!(error.to_string().ends_with("describes 1"), "{error}");
}

fn encode_parquet<const N: usize>(columns: [(&str, ArrayRef); N]) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer =
        ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn binary_parquet_ids_are_text_or_uuids() {
    let read_id = |ids: ArrayRef| {
        let vectors = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([Some(1.0)])]);
        let bytes = encode_parquet([("id", ids), ("vector", Arc::new(vectors))]);
        read_bytes("rows.parquet", bytes, &[])
            .unwrap()
            .remove(0)
            .map(|row| row.id)
    };
    assert_eq!(
        read_id(Arc::new(BinaryArray::from_vec(vec![b"a"]))).unwrap(),
        "a"
    );
    let message = read_id(Arc::new(BinaryArray::from_vec(vec![b"\xff"]))).unwrap_err();
    assert!(
        message.starts_with("row index 0: ") && message.contains("UTF-8"),
        "{message}"
    );
    let uuids = FixedSizeBinaryArray::try_from_iter([[0xab; 16]].into_iter()).unwrap();
    assert_eq!(
        read_id(Arc::new(uuids)).unwrap(),
        "abababab-abab-abab-abab-abababababab"
    );
}

#[test]
fn infinite_parquet_attribute_is_invalid_and_nan_is_absent() {
    let vectors = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([Some(1.0)]); 3]);
    let prices = arrow_array::Float32Array::from(vec![0.1, f32::NAN, f32::NEG_INFINITY]);
    let bytes = encode_parquet([
        ("id", Arc::new(Int64Array::from(vec![1, 2, 3]))),
        ("vector", Arc::new(vectors)),
        ("price", Arc::new(prices)),
    ]);
    let rows = read_bytes("rows.parquet", bytes, &[]).unwrap();
    assert_eq!(rows[0].as_ref().unwrap().attributes, r#"{"price":0.1}"#);
    assert_eq!(rows[1].as_ref().unwrap().attributes, "{}");
    let message = rows[2].as_ref().unwrap_err();
    assert!(message.contains("number out of range"), "{message}");
}

#[test]
fn parquet_columns_become_ids_vectors_and_attributes() {
    let vectors = [
        Some(vec![Some(0.5), Some(-2.0)]),
        Some(vec![Some(0.1), Some(3.0)]),
        None,
        Some(vec![Some(1.0), None]),
    ];
    let is_open: ArrayRef = Arc::new(BooleanArray::from(vec![Some(true), None, None, None]));
    let columns: [(&str, ArrayRef); 5] = [
        ("id", Arc::new(Int64Array::from(vec![1, 2, 3, 4]))),
        (
            "vector",
            Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(vectors)),
        ),
        (
            "team",
            Arc::new(StringArray::from(vec![Some("é"), None, None, None])),
        ),
        (
            "attributes",
            Arc::new(StructArray::try_from(vec![("open", is_open)]).unwrap()),
        ),
        (
            "__index_level_0__",
            Arc::new(Int64Array::from(vec![9, 8, 7, 6])),
        ),
    ];
    let bytes = encode_parquet(columns);
    let rows = read_bytes("rows.parquet", &bytes, &[]).unwrap();
    assert_eq!(rows[..2], read_clean_rows());
    assert!(
        rows[2]
            .as_ref()
            .unwrap_err()
            .starts_with(r#"row index 2: field "vector" is missing or null"#)
    );
    assert_eq!(rows[3], Err("row index 3: vector[1] is null".into()));
    let error = read_bytes("rows.parquet", &bytes, &["--vector-field", "embedding"]).unwrap_err();
    assert!(
        error
            .to_string()
            .contains(r#"no column "embedding"; name one of "id", "vector""#),
        "{error}"
    );
}

/// `TIDEGATE_FUZZ_ITERATIONS` makes the run longer.
#[test]
fn mutated_files_give_valid_rows_or_errors() {
    let iteration_count =
        std::env::var("TIDEGATE_FUZZ_ITERATIONS").map_or(1500, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(2);
    let directory = TempDir::new().unwrap();
    for path in FILE_NAMES.map(|name| directory.path().join(name)) {
        export_random_rows(&path, 3);
        let original = fs::read(&path).unwrap();
        let mut row_count = 0;
        for _ in 0..iteration_count {
            let mut bytes = original.clone();
            for _ in 0..random.random_range(1..4) {
                let index = random.random_range(0..bytes.len());
                match random.random_range(0..5) {
                    0 => drop(bytes.remove(index)),
                    1 => drop(bytes.splice(
                        index..index,
                        vec![*original.choose(&mut random).unwrap(); random.random_range(1..24)],
                    )),
                    2 => bytes[index] = random.random(),
                    3 => bytes[index] = *original.choose(&mut random).unwrap(),
                    _ => bytes[index] ^= 1 << random.random_range(0..8),
                }
            }
            fs::write(&path, bytes).unwrap();
            for row in read_file(&path, &[])
                .unwrap_or_default()
                .into_iter()
                .flatten()
            {
                assert!(
                    !row.id.is_empty() && row.vector.iter().all(|component| component.is_finite())
                );
                assert!(
                    serde_json::from_str::<serde_json::Value>(&row.attributes)
                        .unwrap()
                        .is_object()
                );
                row_count += 1;
            }
        }
        assert!(row_count > 0, "{path:?}");
    }
}

#[test]
fn unfinished_export_to_a_stream_ends_inside_a_row() {
    use std::os::fd::AsRawFd;

    let (reader, writer) = std::io::pipe().unwrap();
    let path = PathBuf::from(format!("/dev/fd/{}", writer.as_raw_fd()));
    let output = Output::create(&path, false).unwrap();
    let mut sink = create_sink(Format::Jsonl, output, [2, 1]).unwrap();
    let row = Row {
        attributes: "{}".to_owned(),
        ..Row::default()
    };
    sink.write_rows(&[row]).unwrap();
    drop((sink, writer));
    let text = std::io::read_to_string(reader).unwrap();
    assert_eq!(text, r#"{"id":"","vector":[],"attributes":{}"#);
}

#[test]
fn listing_does_not_open_a_named_pipe() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("rows.jsonl");
    let status = std::process::Command::new("mkfifo").arg(&path).status();
    assert!(status.unwrap().success());
    // Opening the pipe would block, because it has no writer. The missing file ends the read first.
    let paths = [directory.path().join("missing.jsonl"), path];
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(read_files(&paths, &[]).is_err()));
    assert_eq!(
        receiver.recv_timeout(std::time::Duration::from_secs(30)),
        Ok(true)
    );
}

#[test]
#[cfg(target_os = "linux")]
fn unfinished_export_has_no_file_that_a_kill_could_leave() {
    // tmpfs supports `O_TMPFILE`.
    let directory = TempDir::new_in("/dev/shm").unwrap();
    for path in FILE_NAMES.map(|name| directory.path().join(name)) {
        let output = Output::create(&path, false).unwrap();
        let _sink = create_sink(Format::resolve(None, &path).unwrap(), output, [1, 1]).unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
