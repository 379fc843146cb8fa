//! Files that only other programs write: gzip, CSV, `.npz`, and the Parquet of pandas and Spark.

use std::io::{Cursor, Write};

use flate2::write::GzEncoder;
use serde_json::json;
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use super::*;

const CLEAN_CSV: &str = "id,vector,open,team\n1,\"[0.5, -2.0]\",True,é\n2,\"[0.1, 3.0]\",,\n";

pub(super) fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

/// Returns the id and the attributes of each row.
pub(super) fn describe_rows(rows: Result<Vec<Result<Upsert, String>>>) -> Vec<String> {
    let rows = rows.unwrap().into_iter().map(Result::unwrap);
    rows.map(|row| format!("{} {}", row.id, row.attributes))
        .collect()
}

#[test]
fn gzip_with_several_members_is_read_and_a_truncated_one_is_refused() {
    for (name, text) in [("rows.jsonl.gz", CLEAN_LINES), ("rows.csv.gz", CLEAN_CSV)] {
        let bytes: Vec<_> = text.split_inclusive('\n').flat_map(compress_text).collect();
        assert_eq!(read_bytes(name, &bytes, &[]).unwrap(), read_clean_rows());
        assert!(read_bytes(name, &bytes[..bytes.len() - 9], &[]).is_err());
    }
}

#[test]
fn variations_of_csv_give_the_clean_rows() {
    for text in [
        CLEAN_CSV,
        "id, vector, open, team\n1, [.5 -2], true, é\n2, [.1 3], NA, ",
        &format!("\u{feff}{}", CLEAN_CSV.replace('\n', "\r\n,,,\r\n\r\n")),
        "id; vector ;open;team\n1;{0.5,-2};TRUE;é\n2;{0.1,3};;",
        "\tid\tvector\topen\tteam\n0\t1\t\"[ 0.5\n -2. ]\"\ttrue\té\n1\t2\t[1.e-01 3.e+00]\t\t\n",
        "vector,id,attributes\n[.5 -2],1,\"{\"\"team\"\":\"\"é\"\",\"\"open\"\":true}\"\n[.1 3],2,",
    ] {
        assert_eq!(
            read_bytes("rows.csv", text, &[]).unwrap(),
            read_clean_rows(),
            "{text}"
        );
    }
}

#[test]
fn csv_column_has_one_type_in_all_rows() {
    let text = "id,vector,zip,price,tags\n007,[1],10115,1,[1]\n1.0,[1],01067,2.5,[]\n";
    assert_eq!(
        describe_rows(read_bytes("rows.csv", text, &[])),
        [
            r#"007 {"price":1,"tags":[1],"zip":"10115"}"#,
            r#"1.0 {"price":2.5,"tags":[],"zip":"01067"}"#
        ]
    );
}

#[test]
fn csv_column_of_numbers_with_another_spelling_is_refused_unless_declared_as_text() {
    for cell in ["1234,5", "1,234.5", "$3", "#DIV/0!"] {
        let text = format!("id;vector;price\n1;[1];17\n2;[1];{cell}\n3;[1];5");
        let message = read_bytes("rows.csv", &text, &[]).unwrap_err().to_string();
        assert!(
            message.contains(&format!("row index 1 has \"{cell}\"")),
            "{message}"
        );
        let rows = describe_rows(read_bytes("rows.csv", &text, &["--text-field", "price"]));
        assert_eq!(rows[0], r#"1 {"price":"17"}"#);
    }
    let text = "id,vector,price,country,text\n1,[1],NaN,NA,42\n2,[1],2,DE,hello";
    assert_eq!(
        describe_rows(read_bytes("rows.csv", text, &[])),
        [
            r#"1 {"country":"NA","text":"42"}"#,
            r#"2 {"country":"DE","price":2,"text":"hello"}"#
        ]
    );
}

#[test]
fn invalid_csv_is_named_by_row_and_cause() {
    for line_end in ["\n", "\r\n"] {
        for (line, expected) in [
            ("3,[0.1, 0.2],,", "has 5 cells, but the header has 4"),
            ("3,[0.1 ... 0.2],,", "vector must be a list of numbers"),
            ("3,[nan 1],,", "vector[0] must be finite"),
            (",[1 2],,", "\"id\" is missing"),
        ] {
            let text = format!("{CLEAN_CSV}{line}\n").replace('\n', line_end);
            let message = read_bytes("rows.csv", text, &[])
                .unwrap()
                .remove(2)
                .unwrap_err();
            assert!(
                message.starts_with("row index 2: ") && message.contains(expected),
                "{message}"
            );
        }
    }
    let error = read_bytes("rows.csv", format!("Title\n{CLEAN_CSV}"), &[]).unwrap_err();
    assert!(error.to_string().contains("got \"Title\""), "{error}");
}

pub(super) fn encode_npz(arrays: &[(&str, &Vec<u8>)]) -> Vec<u8> {
    let mut writer = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in arrays {
        writer
            .start_file(format!("{name}.npy"), SimpleFileOptions::default())
            .unwrap();
        writer.write_all(bytes).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

#[test]
fn npz_arrays_become_vectors_ids_and_attributes() {
    let vectors = encode_npy(&[2, 2], Order::C, vec![-128_i8, 127, 0, 1]);
    let expected = read_bytes("rows.npy", &vectors, &[]).unwrap();
    assert_eq!(expected[0].as_ref().unwrap().vector, [-128.0, 127.0]);
    assert_eq!(
        read_bytes("rows.npz", encode_npz(&[("arr_0", &vectors)]), &[]).unwrap(),
        expected
    );

    let ids = encode_npy(&[2], Order::C, vec![7_i64, 9]);
    let prices = encode_npy(&[2], Order::C, vec![0.1_f32, f32::NAN]);
    let table = encode_npz(&[("ids", &ids), ("embeddings", &vectors), ("price", &prices)]);
    assert_eq!(
        describe_rows(read_bytes("rows.npz", &table, &["--id-field", "ids"])),
        [r#"7 {"price":0.1}"#, "9 {}"]
    );
    let short_ids = encode_npy(&[1], Order::C, vec![7_i64]);
    for (bytes, expected) in [
        (table, "with --id-field"),
        (
            encode_npz(&[("train", &vectors), ("test", &vectors)]),
            "with --vector-field",
        ),
        (
            encode_npz(&[("vector", &vectors), ("id", &short_ids)]),
            "must have the shape (2,)",
        ),
    ] {
        let message = read_bytes("rows.npz", bytes, &[]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// Returns a Parquet file with two rows and the given pandas metadata.
pub(super) fn encode_data_frame(ids: Option<[i64; 2]>, pandas: &impl ToString) -> Vec<u8> {
    let vectors = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([Some(1.0)]); 2]);
    let mut columns: Vec<(_, ArrayRef)> = vec![("vector", Arc::new(vectors))];
    columns.extend(ids.map(|ids| ("id", Arc::new(Int64Array::from(ids.to_vec())) as _)));
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let metadata = std::collections::HashMap::from([("pandas".to_owned(), pandas.to_string())]);
    let schema = Arc::new((*batch.schema()).clone().with_metadata(metadata));
    let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), schema, None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn pandas_range_index_gives_the_ids_only_if_it_has_the_length_of_the_file() {
    let read_range = |stop: i64| {
        let index = json!({"kind": "range", "name": "id", "start": 10, "stop": stop, "step": -3});
        read_bytes(
            "rows.parquet",
            encode_data_frame(None, &json!({"index_columns": [index]})),
            &[],
        )
    };
    assert_eq!(describe_rows(read_range(5)), ["10 {}", "7 {}"]);
    assert!(
        read_range(0)
            .unwrap_err()
            .to_string()
            .contains("index=True")
    );
}

#[test]
fn partition_directories_become_attributes() {
    let directory = TempDir::new().unwrap();
    let pandas = json!({"columns": [{"field_name": "zip", "pandas_type": "unicode"}]});
    let write_part = |name: &str, ids| {
        let path = directory.path().join(name).join("part-0.parquet");
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, encode_data_frame(Some(ids), &pandas)).unwrap();
        path
    };
    write_part("tenant=7/year=__HIVE_DEFAULT_PARTITION__/zip=1", [1, 2]);
    let last_path = write_part("tenant=a%2Fb/year=2024/zip=2", [3, 4]);
    fs::write(directory.path().join("_SUCCESS"), "").unwrap();
    let expected = [
        r#"1 {"tenant":"7","zip":"1"}"#,
        r#"2 {"tenant":"7","zip":"1"}"#,
        r#"3 {"tenant":"a/b","year":2024,"zip":"2"}"#,
        r#"4 {"tenant":"a/b","year":2024,"zip":"2"}"#,
    ];
    assert_eq!(describe_rows(read_file(directory.path(), &[])), expected);
    assert_eq!(describe_rows(read_file(&last_path, &[])), expected[2..]);
    fs::create_dir(directory.path().join("_delta_log")).unwrap();
    assert!(read_file(directory.path(), &[]).is_err());
}
