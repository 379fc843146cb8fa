//! Parquet types and directories that Arrow's defaults misread.

use ::parquet::data_type::{self, Int96};
use ::parquet::file::metadata::KeyValue;
use ::parquet::file::properties::WriterProperties;
use ::parquet::file::writer::SerializedFileWriter;
use ::parquet::schema::parser::parse_message_type;
use arrow_array::{
    Date32Array, DictionaryArray, DurationSecondArray, Float32Array, Int8Array,
    Time64MicrosecondArray, TimestampMicrosecondArray,
};
use serde_json::json;

use super::foreign_files::{describe_rows, encode_data_frame};
use super::*;

/// Reads one row with `value` in the only leaf of `declaration`, from a file without an Arrow schema.
fn read_physical_value<T: data_type::DataType>(
    declaration: &str,
    value: T::T,
    metadata_key: &str,
) -> Result<String, String> {
    let schema = format!("message m {{ required float id; repeated float vector; {declaration} }}");
    let schema = Arc::new(parse_message_type(&schema).unwrap());
    let metadata = vec![KeyValue::new(metadata_key.to_owned(), "4".to_owned())];
    let properties = WriterProperties::builder().set_key_value_metadata(Some(metadata));
    let mut writer =
        SerializedFileWriter::new(Vec::new(), schema, properties.build().into()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for _ in 0..2 {
        let mut column = group.next_column().unwrap().unwrap();
        let floats = column.typed::<data_type::FloatType>();
        floats.write_batch(&[1.0], Some(&[1]), Some(&[0])).unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    let values = column.typed::<T>();
    values
        .write_batch(&[value], Some(&[1]), Some(&[0]))
        .unwrap();
    column.close().unwrap();
    group.close().unwrap();
    let mut rows = read_bytes("rows.parquet", writer.into_inner().unwrap(), &[]).unwrap();
    rows.remove(0).map(|row| row.attributes)
}

/// Reads a file with one row.
fn read_row(id: impl arrow_array::Array + 'static, value: ArrayRef) -> Result<Upsert, String> {
    let vectors = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([Some(1.0)])]);
    let bytes = encode_parquet([
        ("id", Arc::new(id)),
        ("vector", Arc::new(vectors)),
        ("x", value),
    ]);
    read_bytes("rows.parquet", bytes, &[]).unwrap().remove(0)
}

fn write_file(path: &Path, bytes: impl AsRef<[u8]>) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

/// `fixtures/generate.py` writes these files.
fn read_fixture(name: &str) -> Result<Vec<Result<Upsert, String>>> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/formats/tests/fixtures");
    read_bytes(name, fs::read(directory.join(name)).unwrap(), &[])
}

#[test]
fn int96_timestamp_keeps_its_year_and_nanoseconds() {
    let read_time = |declaration, julian_day, nanoseconds, metadata_key| {
        let value = Int96::from(vec![nanoseconds, 0, julian_day]);
        read_physical_value::<data_type::Int96Type>(declaration, value, metadata_key)
    };
    for (julian_day, nanoseconds, expected) in [
        (5_373_484, 0, "9999-12-31T00:00:00"),
        (1_721_426, 0, "0001-01-01T00:00:00"),
        (2_440_588, 1, "1970-01-01T00:00:00.000000001"),
    ] {
        for (declaration, metadata_key, value) in [
            ("optional int96 x;", "other", json!(expected)),
            ("repeated int96 x;", "other", json!([expected])),
            (
                "required group x { optional int96 y; }",
                "other",
                json!({"y": expected}),
            ),
            (
                "optional int96 x;",
                "org.apache.spark.version",
                json!(format!("{expected}Z")),
            ),
        ] {
            assert_eq!(
                read_time(declaration, julian_day, nanoseconds, metadata_key),
                Ok(json!({"x": value}).to_string())
            );
        }
    }
    read_time("optional int96 x;", 5_373_485, 0, "other").unwrap_err();
}

#[test]
fn interval_keeps_its_months() {
    for (parts, expected) in [
        ([24, 0, 0], "24 mons"),
        ([1, 3, 0], "1 mons 3 days"),
        ([0, 3, 0], "3 days"),
    ] {
        let attributes = read_physical_value::<data_type::FixedLenByteArrayType>(
            "optional fixed_len_byte_array(12) x (INTERVAL);",
            parts.map(u32::to_le_bytes).concat().into(),
            "other",
        );
        assert_eq!(attributes, Ok(json!({"x": expected}).to_string()));
    }
}

#[test]
fn enum_is_text() {
    let declaration = "optional binary x (ENUM);";
    let attributes =
        read_physical_value::<data_type::ByteArrayType>(declaration, "OPEN".into(), "other");
    assert_eq!(attributes.unwrap(), r#"{"x":"OPEN"}"#);
}

#[test]
fn time_out_of_range_makes_its_row_invalid() {
    let dates = [Some([Some(i32::MAX)])];
    let columns: [ArrayRef; 7] = [
        Arc::new(TimestampMicrosecondArray::from(vec![i64::MAX])),
        Arc::new(TimestampMicrosecondArray::from(vec![-i64::MAX]).with_timezone("UTC")),
        // The year 10000 would sort before all others.
        Arc::new(TimestampMicrosecondArray::from(vec![
            253_402_300_800_000_000,
        ])),
        Arc::new(Date32Array::from(vec![i32::MAX])),
        Arc::new(Time64MicrosecondArray::from(vec![86_400_000_000])),
        Arc::new(DurationSecondArray::from(vec![i64::MAX])),
        Arc::new(ListArray::from_iter_primitive::<
            arrow_array::types::Date32Type,
            _,
            _,
        >(dates)),
    ];
    for column in columns {
        let message = read_row(Int64Array::from(vec![1]), column).unwrap_err();
        assert!(
            message.starts_with("row index 0: \"x\" has ") && message.contains("out of range"),
            "{message}"
        );
    }
}

#[test]
fn id_keeps_its_value_as_float32_and_in_a_dictionary() {
    let dates = Arc::new(Date32Array::from(vec![1]));
    let row = read_row(Float32Array::from(vec![123_456_792.0]), dates.clone()).unwrap();
    assert_eq!(
        (&*row.id, &*row.attributes),
        ("123456792", r#"{"x":"1970-01-02"}"#)
    );
    let values = Arc::new(BinaryArray::from_vec(vec![b"a"]));
    let ids = DictionaryArray::new(Int8Array::from(vec![0]), values);
    assert_eq!(read_row(ids, dates).unwrap().id, "a");
}

#[test]
fn categorical_columns_give_their_values() {
    let expected: Vec<_> = (0..200)
        .map(|id| format!(r#"{id} {{"open":{},"team":"t{id}"}}"#, id % 2 == 0))
        .collect();
    assert_eq!(describe_rows(read_fixture("categorical.parquet")), expected);
}

#[test]
fn uuid_in_a_map_has_hyphens() {
    assert_eq!(
        describe_rows(read_fixture("uuid-map.parquet")),
        [r#"1 {"x":{"owner":"abababab-abab-abab-abab-abababababab"}}"#]
    );
}

#[test]
fn page_with_a_wrong_checksum_is_refused() {
    let error = read_fixture("damaged-page.parquet").unwrap_err();
    assert!(format!("{error:#}").contains("checksum"), "{error:#}");
}

#[test]
fn pandas_period_is_refused() {
    let error = read_fixture("period.parquet").unwrap_err();
    assert!(
        error.to_string().contains("\"x\" has pandas periods"),
        "{error}"
    );
}

#[test]
fn partial_range_index_is_refused_under_any_name() {
    let index = json!({"kind": "range", "name": "ticket", "start": 10, "stop": 14, "step": 1});
    let bytes = encode_data_frame(Some([1, 2]), &json!({"index_columns": [index]}));
    let error = read_bytes("rows.parquet", bytes, &[]).unwrap_err();
    assert!(error.to_string().contains("\"ticket\""), "{error}");
}

#[test]
fn files_of_a_directory_are_read_in_numeric_order() {
    for names in [
        ["part-2.parquet", "part-10.parquet", "part-011.parquet"],
        ["day=9/9.parquet", "day=9/10.parquet", "day=10/0.parquet"],
        // Time-ordered identifiers have a fixed width, and their digits are not decimal numbers.
        ["a/01919.parquet", "a/0191a.parquet", "bb/0.parquet"],
        ["0000-base", "01919f3a-7c00", "0191a04b-1200"],
        ["0-base", "0191a04b-1200", "01920000-1200"],
        ["0-base", "0191-a04b", "0191-a123"],
        [
            "0",
            "01J9ZZZZZZZZZZZZZZZZZZZZZZ",
            "01JA0000000000000000000000",
        ],
        [
            "p-1700000000.123456",
            "p-1700000000.52345",
            "p-1700000001.0",
        ],
        ["2024-9-30", "2024-10-1", "2024-10-2"],
        ["p-2-f3a0", "p-999-0a1b", "p-1000-00c1"],
        ["base", "d2", "d10"],
        ["p-20260301", "p-202603011530", "p-20260302"],
        ["p-mm719zk0", "p-mm71azuo", "p-mm71c05c"],
        ["p-0", "p-5000000", "p-10000000"],
        ["v1.2", "v1.10", "v2.0"],
        ["part-2", "part-3backfill", "part-10"],
        ["part-2b", "part-3", "part-10"],
        ["part-2", "part-9b", "part-10a"],
        ["20260301T100000.25", "20260301T100000.5", "other"],
        ["20260301_100000.25", "20260301_100000.5", "other"],
    ] {
        let directory = TempDir::new().unwrap();
        for (id, name) in (0..).zip(names) {
            write_file(
                &directory.path().join(name),
                encode_data_frame(Some([id; 2]), &json!({})),
            );
        }
        let rows = read_file(directory.path(), &[]).unwrap().into_iter();
        let ids: String = rows.map(|row| row.unwrap().id).collect();
        assert_eq!(ids, "001122", "{names:?}");
    }
}

#[test]
fn every_path_into_a_table_with_a_transaction_log_is_refused() {
    for marker in [
        "_delta_log/0.json",
        ".hoodie/hoodie.properties",
        "metadata/snap-1.avro",
    ] {
        let [directory, other_directory] = [(); 2].map(|()| TempDir::new().unwrap());
        let path = directory.path().join("notes/data/tenant=a/0.parquet");
        write_file(&path, encode_data_frame(Some([1, 2]), &json!({})));
        write_file(&directory.path().join("notes").join(marker), "");
        let link = other_directory.path().join("link");
        std::os::unix::fs::symlink(path.parent().unwrap(), &link).unwrap();
        for path in path.ancestors().take(5).chain([&*link]) {
            let error = read_file(path, &[]).unwrap_err();
            assert!(
                error.to_string().contains("deleted rows"),
                "{path:?}: {error}"
            );
        }
    }
}

#[test]
fn export_has_partition_columns_only_as_part_of_a_named_directory() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("a=1/date=2027-01-08/rows.parquet");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let expected = export_random_rows(&path, 1);
    for path in path.ancestors().take(2) {
        assert_eq!(read_file(path, &[]).unwrap(), expected);
    }
    let rows = describe_rows(read_file(&directory.path().join("a=1"), &[]));
    assert!(rows[0].ends_with(r#","date":"2027-01-08"}"#), "{rows:?}");
}

#[test]
fn whole_decimal_keeps_its_digits() {
    let create_decimal = |value| {
        let array = arrow_array::Decimal128Array::from_iter_values([value]);
        array.with_precision_and_scale(38, 18).unwrap()
    };
    let one = 10_i128.pow(18);
    let tenants = Arc::new(create_decimal(((1 << 60) + 1) * one));
    let row = read_row(create_decimal(17 * one), tenants.clone()).unwrap();
    assert_eq!(
        (&*row.id, &*row.attributes),
        ("17", r#"{"x":1152921504606846977}"#)
    );
    let message = read_row(create_decimal(17 * one + 1), tenants).unwrap_err();
    assert!(message.contains("exact integer"), "{message}");
}

#[test]
fn instant_whose_local_year_is_10000_is_written_in_utc() {
    let times = TimestampMicrosecondArray::from(vec![253_402_300_799_000_000]);
    let row = read_row(
        Int64Array::from(vec![1]),
        Arc::new(times.with_timezone("Europe/Berlin")),
    );
    assert_eq!(row.unwrap().attributes, r#"{"x":"9999-12-31T23:59:59Z"}"#);
}

#[test]
fn parent_component_in_a_path_keeps_the_partition_columns() {
    let directory = TempDir::new().unwrap();
    let root = directory.path().join("tenant=a");
    write_file(
        &root.join("month=2/0.parquet"),
        encode_data_frame(Some([1, 2]), &json!({})),
    );
    fs::create_dir(root.join("month=1")).unwrap();
    for path in ["month=1/../month=2", "month=1/.."] {
        let rows = describe_rows(read_file(&root.join(path), &[]));
        assert_eq!(rows[0], r#"1 {"month":2,"tenant":"a"}"#);
    }
}

#[test]
fn range_index_that_several_files_of_a_directory_repeat_is_refused() {
    let directory = TempDir::new().unwrap();
    let write_part = |day, start| {
        let index = json!({"name": "id", "start": start, "stop": start + 2, "step": 1});
        let bytes = encode_data_frame(None, &json!({"index_columns": [index]}));
        write_file(
            &directory.path().join(format!("day={day}/0.parquet")),
            bytes,
        );
    };
    write_part(1, 0);
    write_part(2, 2);
    assert_eq!(describe_rows(read_file(directory.path(), &[])).len(), 4);
    write_part(3, 0);
    let error = read_file(directory.path(), &[]).unwrap_err();
    assert!(error.to_string().contains("index=True"), "{error}");
    for names in [["day=1", "day=3"], ["day=1/0.parquet", "day=3/0.parquet"]] {
        let error = read_files(&names.map(|name| directory.path().join(name)), &[]).unwrap_err();
        assert!(error.to_string().contains("index=True"), "{error}");
    }
}

#[test]
fn range_index_that_files_repeat_is_refused_under_any_name() {
    let pandas = json!({"index_columns": [{"name": "ticket", "start": 0, "stop": 2, "step": 1}]});
    for names in [
        ["day=1/0.parquet", "day=2/0.parquet"],
        ["1/0.parquet", "2/0.parquet"],
        ["0.parquet", "1.parquet"],
    ] {
        let directory = TempDir::new().unwrap();
        let paths = names.map(|name| directory.path().join(name));
        for (path, ids) in paths.iter().zip([[1, 2], [3, 4]]) {
            write_file(path, encode_data_frame(Some(ids), &pandas));
        }
        let error = read_file(directory.path(), &[]).unwrap_err();
        assert!(error.to_string().contains("index \"ticket\""), "{error}");
        let rows = describe_rows(read_file(&paths[1], &[]));
        assert!(rows[1].ends_with(r#""ticket":1}"#), "{rows:?}");
    }
}

#[test]
fn range_index_is_kept_beside_metadata_that_is_not_finite() {
    let pandas = r#"{"index_columns": [{"name": "a\"NaN", "start": 0, "stop": 2, "step": 1}],
        "attributes": {"loss": NaN, "range": [-Infinity, Infinity]}}"#;
    let rows = read_bytes(
        "rows.parquet",
        encode_data_frame(Some([1, 2]), &pandas),
        &[],
    );
    assert_eq!(describe_rows(rows)[1], r#"2 {"a\"NaN":1}"#);
}

#[test]
fn variant_column_is_refused() {
    let variant = "optional group x (VARIANT) { required binary metadata; required binary value; }";
    for declaration in [variant, &format!("optional group parent {{ {variant} }}")] {
        let schema =
            format!("message m {{ required float id; repeated float vector; {declaration} }}");
        let schema = Arc::new(parse_message_type(&schema).unwrap());
        let writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
        let error = read_bytes("rows.parquet", writer.into_inner().unwrap(), &[]).unwrap_err();
        assert!(error.to_string().contains("\"x\" is a VARIANT"), "{error}");
    }
}

#[test]
fn json_column_becomes_its_value() {
    let read = |declaration, text: &str| {
        read_physical_value::<data_type::ByteArrayType>(declaration, text.into(), "")
    };
    for (declaration, text, expected) in [
        ("optional binary x (JSON);", "\"a\"", r#"{"x":"a"}"#),
        (
            "optional binary x (JSON);",
            " [1,\n null]\n",
            r#"{"x":[1,null]}"#,
        ),
        (
            "required group x (LIST) { repeated group list { required binary element (JSON); } }",
            "5",
            r#"{"x":[5]}"#,
        ),
        (
            "optional binary attributes (JSON);",
            r#"{"x": null}"#,
            r#"{"x":null}"#,
        ),
        ("optional binary x (UTF8);", "5", r#"{"x":"5"}"#),
    ] {
        assert_eq!(read(declaration, text).as_deref(), Ok(expected));
    }
    let error = read("optional binary x (JSON);", r#"1,"y":2"#).unwrap_err();
    assert_eq!(error, r#"row index 0: column "x" has invalid JSON"#);
}

#[test]
fn map_keeps_the_keys_of_null_values() {
    use arrow_array::builder::{Int64Builder, MapBuilder, StringBuilder};
    let mut builder = MapBuilder::new(None, StringBuilder::new(), Int64Builder::new());
    builder.keys().extend([Some("a"), Some("b")]);
    builder.values().extend([None, Some(1)]);
    builder.append(true).unwrap();
    let row = read_row(Int8Array::from(vec![1]), Arc::new(builder.finish()));
    assert_eq!(row.unwrap().attributes, r#"{"x":{"a":null,"b":1}}"#);
}

fn create_map(keys: ArrayRef) -> ArrayRef {
    use arrow_array::{MapArray, StructArray};
    use arrow_schema::Field;
    let values: ArrayRef = Arc::new(Int8Array::from(vec![7]));
    let entries = StructArray::try_from(vec![("key", keys), ("value", values)]).unwrap();
    let field = Field::new_struct("entries", entries.fields().clone(), false);
    let offsets = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([None])]);
    let offsets = offsets.offsets().clone();
    Arc::new(MapArray::new(field.into(), offsets, entries, None, false))
}

#[test]
fn map_keys_become_their_text() {
    let cases: [(ArrayRef, _); 3] = [
        (Arc::new(Int8Array::from(vec![-1])), "-1"),
        (
            Arc::new(arrow_array::BooleanArray::from(vec![true])),
            "true",
        ),
        (Arc::new(Date32Array::from(vec![1])), "1970-01-02"),
    ];
    for (keys, expected) in cases {
        let row = read_row(Int8Array::from(vec![1]), create_map(keys));
        let expected = json!({"x": {expected: 7}});
        assert_eq!(row.unwrap().attributes, expected.to_string());
    }
}

#[test]
fn unsupported_type_is_refused_with_its_column() {
    let float_map = create_map(Arc::new(Float32Array::from(vec![1.5])));
    for (bytes, expected) in [
        (
            encode_parquet([("x", float_map)]),
            r#"column "x" has a map with keys of type Float32"#,
        ),
        (
            include_bytes!("fixtures/int128.parquet").to_vec(),
            r#"column "x" has 128-bit integers"#,
        ),
    ] {
        let error = read_bytes("rows.parquet", bytes, &[]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn partition_directory_without_a_column_name_is_refused() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("acme/part-0.parquet");
    let encode_columns = |names: &[&str]| {
        let columns = Vec::from_iter(names.iter().map(|name| json!({"field_name": name})));
        encode_data_frame(Some([1, 2]), &json!({"columns": columns}))
    };
    write_file(&path, encode_columns(&["id", "vector", "tenant"]));
    let message = format!("{:#}", read_file(directory.path(), &[]).unwrap_err());
    assert!(message.contains("\"tenant\""), "{message}");
    // Arrow keeps the metadata of a dropped column, so only a directory is evidence.
    assert_eq!(describe_rows(read_file(&path, &[])), ["1 {}", "2 {}"]);
    write_file(&path, encode_columns(&["id", "vector"]));
    assert_eq!(read_file(directory.path(), &[]).unwrap().len(), 2);
}

#[test]
fn partition_directories_that_a_shell_has_expanded_are_refused() {
    let directory = TempDir::new().unwrap();
    let columns = ["id", "vector", "tenant"].map(|name| json!({"field_name": name}));
    let bytes = encode_data_frame(Some([1, 2]), &json!({"columns": columns}));
    let [first, second, other] = ["acme/0.parquet", "acme/1.parquet", "beta/0.parquet"]
        .map(|name| directory.path().join(name));
    for path in [&first, &second, &other] {
        write_file(path, bytes.clone());
    }
    let directories = ["acme", "beta"].map(|name| directory.path().join(name));
    for paths in [directories, [first.clone(), other]] {
        let message = format!("{:#}", read_files(&paths, &[]).unwrap_err());
        assert!(message.contains("\"tenant\""), "{message}");
    }
    assert_eq!(read_files(&[first, second], &[]).unwrap().len(), 4);
}

#[test]
fn partition_value_null_is_absent_only_in_the_files_of_duckdb() {
    for (writer_name, expected) in [
        ("DuckDB version v1.4.0", [r#"1 {"priority":2}"#, "1 {}"]),
        (
            "DuckDB version v1.5.0",
            [r#"1 {"priority":"2"}"#, r#"1 {"priority":"NULL"}"#],
        ),
        (
            "parquet-mr",
            [r#"1 {"priority":"2"}"#, r#"1 {"priority":"NULL"}"#],
        ),
    ] {
        let vectors = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([Some(1.0)])]);
        let batch = RecordBatch::try_from_iter([
            ("id", Arc::new(Int64Array::from(vec![1])) as ArrayRef),
            ("vector", Arc::new(vectors)),
        ])
        .unwrap();
        let properties = WriterProperties::builder().set_created_by(writer_name.to_owned());
        let properties = Some(properties.build());
        let mut writer =
            ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), properties).unwrap();
        writer.write(&batch).unwrap();
        let (directory, bytes) = (TempDir::new().unwrap(), writer.into_inner().unwrap());
        for name in ["priority=2/a.parquet", "priority=NULL/a.parquet"] {
            write_file(&directory.path().join(name), &bytes);
        }
        assert_eq!(describe_rows(read_file(directory.path(), &[])), expected);
    }
}

#[test]
fn pinecone_namespaces_with_a_common_id_are_refused_before_the_first_row() {
    #[derive(Parser)]
    struct ImportCommand {
        #[command(flatten)]
        args: crate::ImportArgs,
    }
    let directory = TempDir::new().unwrap();
    for (name, ids) in [
        ("all/acme/0", ["1", "2"]),
        ("all/acme/1", ["2", "3"]),
        ("all/globex/0", ["3", "4"]),
        ("all/initech/day=1/0", ["5", "6"]),
        ("all/initech/day=2/0", ["6", "7"]),
    ] {
        let vectors = ids.map(|_| Some([Some(1.0)]));
        let vectors: ArrayRef =
            Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(vectors));
        let bytes = encode_parquet([
            ("id", Arc::new(StringArray::from_iter_values(ids))),
            ("values", Arc::clone(&vectors)),
            ("vector", vectors),
        ]);
        write_file(
            &directory.path().join(name).with_extension("parquet"),
            bytes,
        );
    }
    let import = |names: &[&str], vector_field: &str| {
        let flags = ["import", "--dry-run", "--vector-field", vector_field].map(PathBuf::from);
        let paths = names.iter().map(|name| directory.path().join(name));
        crate::run_import(ImportCommand::parse_from(flags.into_iter().chain(paths)).args)
    };
    for names in [&["all"][..], &["all/acme", "all/globex/0.parquet"]] {
        let message = import(names, "values").unwrap_err().to_string();
        for expected in ["acme/ and ", "globex/ both have the id \"3\""] {
            assert!(message.contains(expected), "{message}");
        }
        import(names, "vector").unwrap();
    }
    import(&["all/acme", "all/initech"], "values").unwrap();
}
