//! CSV files whose quoting, ids or invalid rows could change other rows.

use super::foreign_files::{compress_text, describe_rows};
use super::*;

const ALLOW_MULTILINE: &[&str] = &["--allow-multiline-cells"];

#[test]
fn stray_quote_is_refused_with_its_line() {
    for (rows, expected) in [
        ("2,\"open,[2]\n3,c,[3]\n", "has no closing quote"),
        ("2,b,\"[2", "has no closing quote"),
        ("2,\"open,[2]\n3,27\" monitor,[3]\n", "quote in line 4"),
        ("2,\"Save\" fails,[2]\n", "quote in line 3"),
        ("2,\"a\" \"b\",[2]\n", "quote in line 3"),
        ("2,\"say \\\"no\\\"\",[2]\n", "quote in line 3"),
        ("2,\"open,[2]\n3,monitor 27\",[3]\n", "spans lines"),
        ("2,\"open,now,[2]\n3,monitor 27\",[3]\n", "spans lines"),
        ("2,\"open,[2]\n3,a,monitor 27\",[3]\n", "spans lines"),
        ("2,\"open,[2]\n3,a,[3]\n4,monitor 27\",\n", "spans lines"),
    ] {
        for delimiter in [",", ";", "\t", "|"] {
            for line_end in ["\n", "\r\n", "\r"] {
                let text = format!("id,note,vector\n1,a,[1]\n{rows}")
                    .replace(',', delimiter)
                    .replace('\n', line_end);
                let message = read_bytes("rows.csv", &text, &[]).unwrap_err().to_string();
                assert!(
                    (message.starts_with("line 3: ") || message.starts_with("row index 1: "))
                        && message.contains(expected),
                    "{text:?}: {message}"
                );
            }
        }
    }
    let error = read_bytes("rows.csv", "id;vector;\"note\n1;[1];a\n", &[]).unwrap_err();
    assert!(error.to_string().starts_with("line 1: "), "{error}");
}

#[test]
fn unclosed_quote_does_not_buffer_the_rest_of_the_file() {
    let text = format!("id,vector,note\n1,[1],\"{}", "2,[1],text\n".repeat(4 << 20));
    let message = read_bytes("rows.csv", text, &[]).err().unwrap().to_string();
    assert!(message.contains("no closing quote within"), "{message}");
}

#[test]
fn correctly_quoted_cells_are_unchanged() {
    let mut random = StdRng::seed_from_u64(3);
    for delimiter in *b",;\t|" {
        for style in [::csv::QuoteStyle::Always, ::csv::QuoteStyle::Necessary] {
            let mut writer = ::csv::WriterBuilder::new()
                .delimiter(delimiter)
                .quote_style(style)
                .from_writer(Vec::new());
            writer.write_record(["id", "note", "vector"]).unwrap();
            let mut expected = Vec::new();
            for id in 0..500 {
                let characters = ['"', '\\', ',', ';', '\t', '|', '\r', '\n', ' ', '\u{feff}'];
                let mut note: String = (0..6)
                    .map(|_| characters.choose(&mut random).unwrap())
                    .collect();
                note.insert(if id % 2 == 0 { 0 } else { note.len() }, 'é');
                writer
                    .write_record([&id.to_string(), &note, "[1, 2]"])
                    .unwrap();
                expected.push(format!("{id} {}", serde_json::json!({"note": note})));
            }
            let rows = read_bytes("rows.csv", writer.into_inner().unwrap(), ALLOW_MULTILINE);
            assert_eq!(describe_rows(rows), expected);
        }
    }
    let rows = read_bytes("rows.tsv", "id\tvector\tnote\n1\t[1]\t27\" wide", &[]);
    assert_eq!(describe_rows(rows), [r#"1 {"note":"27\" wide"}"#]);
}

#[test]
fn column_of_whole_float_ids_gives_their_digits() {
    let read_ids = |[first, second]: [&str; 2], flags: &[&str]| -> Vec<_> {
        let text = format!("id,vector\n{first},[1]\n{second},[1]\n");
        let rows = read_bytes("rows.csv", text, flags).unwrap().into_iter();
        rows.map(|row| row.map_or("invalid".to_owned(), |row| row.id))
            .collect()
    };
    for (cells, expected) in [
        (["17.0", "-19.0"], ["17", "-19"]),
        (["99999", "1e+05"], ["99999", "100000"]),
        (["17.0", "1e+17"], ["17", "invalid"]),
        (["17.0", "9007199254740992.0"], ["17", "invalid"]),
        (["17", "NA"], ["17", "invalid"]),
        (["17.0", "NaN"], ["17", "invalid"]),
    ] {
        assert_eq!(read_ids(cells, &[]), expected);
        assert_eq!(read_ids(cells, &["--text-field", "id"]), cells);
    }
    for cells in [
        ["1.0", "1.10"],
        ["1.0", "beta"],
        ["1234", "12e4"],
        ["NA", "DE"],
        ["1", "123456789012345678901234567890"],
    ] {
        assert_eq!(read_ids(cells, &[]), cells);
    }
}

#[test]
fn invalid_row_does_not_change_the_column_types() {
    const HEADER: &str = "id,vector,open,teams,attributes";
    for line in [
        HEADER,
        ",[1],x,x,",
        "NA,[1],x,x,",
        "1e+17,[1],x,x,",
        "2,[nan],x,x,",
        "2,[1],x,x,{",
        &format!("2,[1],x,{},", "x".repeat(70_000)),
    ] {
        let text = format!("{HEADER}\n1.0,[1],True,,{{}}\n{line}\n3.0,[1],,[7],null\n");
        let mut rows = read_bytes("rows.csv", text, &[]).unwrap();
        rows.remove(1).unwrap_err();
        assert_eq!(
            describe_rows(Ok(rows)),
            [r#"1 {"open":true}"#, r#"3 {"teams":[7]}"#]
        );
    }
}

#[test]
fn byte_order_mark_of_an_appended_part_is_removed() {
    let csv = "id,vector,open,team\n1,[.5 -2],true,é\n\"2\",[.1 3],,\n";
    for (name, text) in [("rows.csv.gz", csv), ("rows.jsonl.gz", CLEAN_LINES)] {
        let bytes: Vec<_> = text
            .lines()
            .flat_map(|line| compress_text(&format!("\u{feff}{line}\n")))
            .collect();
        assert_eq!(read_bytes(name, bytes, &[]).unwrap(), read_clean_rows());
    }
}

#[test]
fn database_null_among_text_is_refused_unless_declared_as_text() {
    for (line, name, expected) in [
        (r"b,[1],\N", "note", r#"b {"note":"\\N"}"#),
        (r"\N,[1],y", "id", r#"\N {"note":"y"}"#),
    ] {
        let text = format!("id,vector,note\na,[1],x\n{line}\n");
        let message = read_bytes("rows.csv", &text, &[]).unwrap_err().to_string();
        assert!(message.contains(r"row index 1 has \N"), "{message}");
        let rows = read_bytes("rows.csv", &text, &["--text-field", name]);
        assert_eq!(describe_rows(rows)[1], expected);
    }
}

#[test]
fn column_has_one_type_in_all_files_of_a_command() {
    let directory = TempDir::new().unwrap();
    let paths = ["first.csv", "second.csv"].map(|name| directory.path().join(name));
    fs::write(&paths[0], "id,vector,zip\na,[1],10115").unwrap();
    fs::write(&paths[1], "zip;id;vector\n01067;b;[1]").unwrap();
    assert_eq!(
        describe_rows(read_files(&paths, &[])),
        [r#"a {"zip":"10115"}"#, r#"b {"zip":"01067"}"#]
    );
    for (line, expected) in [
        ("1,5;b;[1]", "second.csv, row index 0"),
        ("\"1;b;[1]", "second.csv: line 2"),
    ] {
        fs::write(&paths[1], format!("zip;id;vector\n{line}")).unwrap();
        let message = format!("{:#}", read_files(&paths, &[]).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn cells_are_trimmed_only_if_a_space_follows_each_delimiter_of_the_header() {
    for (header, team, flags) in [
        ("id,team ,vector", "EMEA ", &["--text-field", "team"][..]),
        ("id, team, vector", "EMEA", &[]),
    ] {
        let text = format!("{header}\n9,EMEA ,[1]\n10,EMEA ,[1]\n11,EMEA ,\"[1]\"");
        assert_eq!(
            describe_rows(read_bytes("rows.csv", text, flags)),
            [9, 10, 11].map(|id| format!(r#"{id} {{"team":"{team}"}}"#))
        );
    }
}

#[test]
fn ambiguous_padding_of_an_id_or_a_quote_is_refused() {
    for text in [
        "id |vector|team\na  |[1]   |x   ",
        "id|vector |team \na |[1]    |x    ",
    ] {
        let error = read_bytes("rows.csv", text, &[]).unwrap_err();
        assert!(error.to_string().contains("may be padding"), "{error}");
    }
    let rows = read_bytes("rows.csv", "id,vector,team \na,[1], x ", &[]);
    assert_eq!(describe_rows(rows), [r#"a {"team":" x "}"#]);
    let error = read_bytes("rows.csv", "id, vector, team\na, [1], \"x\"", &[]).unwrap_err();
    assert!(error.to_string().starts_with("row index 0: "), "{error}");
}

#[test]
fn large_whole_number_with_a_zero_fraction_keeps_its_digits() {
    let text = "id,vector,x\n1,[1],9007199254740993.00";
    let rows = read_bytes("rows.csv", text, &[]);
    assert_eq!(describe_rows(rows), [r#"1 {"x":9007199254740993}"#]);
}

#[test]
fn spaces_in_column_names_do_not_change_text() {
    for (cell, expected) in [
        ("\"    return a, b\n\"", "    return a, b\n"),
        ("\" \"\"Save\"\" fails\"", " \"Save\" fails"),
    ] {
        let text = format!("id,vector,team ,note \n17,[1  0],sales,{cell}\n2,[1 0],a, b ");
        let first = serde_json::json!({"note": expected, "team": "sales"});
        assert_eq!(
            describe_rows(read_bytes("rows.csv", text, ALLOW_MULTILINE)),
            [&format!("17 {first}"), r#"2 {"note":" b ","team":"a"}"#]
        );
    }
    read_bytes("rows.csv", "id, vector, note\n1, [1],\" \"\"a\"\"\"", &[]).unwrap();
    let error = read_bytes("rows.csv", "id |vector|x\na  |[1.2345]|b", &[]).unwrap_err();
    assert!(error.to_string().contains("--text-field"), "{error}");
}

#[test]
fn text_column_that_is_aligned_with_its_padded_name_is_refused() {
    let text = "id,team   ,size ,vector\na,sales  ,1    ,\"[1, 2]\"\nb,réseaux,20   ,\"[1, 2]\"";
    let error = read_bytes("rows.csv", text, &[]).unwrap_err();
    assert!(
        error.to_string().contains("--text-field \"team\""),
        "{error}"
    );
    let unaligned_text = format!("{text}\nc,it,3,\"[1, 2]\"");
    for rows in [
        read_bytes("rows.csv", text, &["--text-field", "team"]),
        read_bytes("rows.csv", unaligned_text, &[]),
    ] {
        assert_eq!(describe_rows(rows)[0], r#"a {"size":1,"team":"sales  "}"#);
    }
}

#[test]
fn quoted_header_shows_that_a_file_uses_quoting() {
    let text = "\"id\"\t\"note\"\t\"vector\"\n\"a\"\t\"x\ny\tz\"\t\"[1,2]\"";
    for prefix in ["", "\n", "\u{feff}\r\n\r\n"] {
        let rows = read_bytes("rows.tsv", format!("{prefix}{text}"), &[]);
        assert_eq!(describe_rows(rows), [r#"a {"note":"x\ny\tz"}"#]);
    }
}

#[test]
fn column_in_the_notation_of_a_locale_or_of_postgresql_is_refused() {
    let read_column = |cells: [&str; 2], flags| {
        let text = format!("id;vector;x\na;[1];{}\nb;[1];{}\n", cells[0], cells[1]);
        read_bytes("rows.csv", text, flags)
    };
    for cells in [
        ["1234,50", "-0,99"],
        ["1.234,50", ""],
        ["1,234.50", "12,000,000"],
        ["+0,5", "1,2e-05"],
        ["0,5", "1,5\nc;[1];#DIV/0!"],
        ["t", "f"],
        ["{vip,billing}", "{}"],
        ["{1,2}", "{3}"],
    ] {
        let message = format!("{:#}", read_column(cells, &[]).unwrap_err());
        assert!(message.contains("--text-field \"x\""), "{message}");
        let rows = describe_rows(read_column(cells, &["--text-field", "x"]));
        assert_eq!(rows[0], format!(r#"a {{"x":"{}"}}"#, cells[0]));
    }
    for cells in [
        ["1,2,3", "4,5"],
        ["f", "m"],
        ["{name}", "hello"],
        ["{'a': 1}", "{}"],
    ] {
        let rows = describe_rows(read_column(cells, &[]));
        assert_eq!(rows[0], format!(r#"a {{"x":"{}"}}"#, cells[0]));
    }
}

#[test]
fn vector_with_decimal_commas_is_invalid() {
    let read_vector = |cell: &str| {
        let mut rows = read_bytes("rows.csv", format!("id;vector\na;{cell}"), &[]).unwrap();
        rows.remove(0).map(|row| row.vector)
    };
    for cell in ["[0,5, -0,25]", "[0,5,-0,025]", "{1, 0,5}"] {
        let message = read_vector(cell).unwrap_err();
        assert!(message.contains("decimal commas"), "{cell}: {message}");
    }
    for cell in ["[0,5,10]", "[0, 5, 10]", "[0,5.0, 10]", "[0 5 10]"] {
        assert_eq!(read_vector(cell), Ok(vec![0.0, 5.0, 10.0]), "{cell}");
    }
}

#[test]
fn decimal_commas_beside_placeholders_or_after_a_unicode_minus_are_refused() {
    for cells in ["−0,5 −1,5 0,5", "0,5 - -", "0,5 #NV #NV 1,5"] {
        let rows = String::from_iter(cells.split(' ').map(|cell| format!("a;[1];{cell}\n")));
        let error = read_bytes("rows.csv", format!("id;vector;x\n{rows}"), &[]).unwrap_err();
        assert!(format!("{error:#}").contains("with a comma"), "{error:#}");
    }
}

#[test]
fn text_files_that_lack_their_partition_column_are_refused() {
    for (name, incomplete, complete) in [
        ("0.csv", "id,vector\n1,[1]", "id,vector,tenant\n1,[1],a"),
        (
            "0.jsonl",
            r#"{"id":1,"vector":[1]}"#,
            r#"{"id":1,"vector":[1],"attributes":{"tenant":"a"}}"#,
        ),
    ] {
        let directory = TempDir::new().unwrap();
        let paths = ["day=1/tenant=a", "day=1/tenant=b"].map(|partition| {
            fs::create_dir_all(directory.path().join(partition)).unwrap();
            directory.path().join(partition).join(name)
        });
        paths
            .iter()
            .for_each(|path| fs::write(path, incomplete).unwrap());
        let error = read_files(&paths, &[]).unwrap_err();
        assert!(error.to_string().contains("\"tenant\""), "{error}");
        assert_eq!(describe_rows(read_file(&paths[0], &[])), ["1 {}"]);
        paths
            .iter()
            .for_each(|path| fs::write(path, complete).unwrap());
        assert_eq!(
            describe_rows(read_files(&paths, &[])),
            [r#"1 {"tenant":"a"}"#; 2]
        );
    }
}

#[test]
fn rows_that_stray_quotes_would_merge_are_refused() {
    for text in [
        "id,note,vector\n2,\"open,[2 1]\n3,monitor 27\",[1 3]",
        "id,note,vector\n2,\"open,now,[2 1]\r\n3,monitor 27\",[1 3]",
        "id,note,vector\n1,ok,[1 1]\n2,\"open,\n3,monitor 27\",[1 3]",
        "id,note,vector\n099,\"open\n100,monitor 27\",[1 3]",
        "id,note,vector\n100,\"open\nbeta,monitor 27\",[1 3]\nalpha,ok,[1 1]",
        "id,note,vector\n1,\"\"\"Doc.\"\"\",[1 1]\n2,\"open\n3,monitor 27\",[1 3]",
        "id,note,vector\n1,\"Hello\nthere\",[1 1]\n2,\"Save fails\nthanks,monitor 27\",[1 3]",
        "id,note,vector\n2,\"Order\n3,monitor arms\",\"[1 3]\"",
        "note,id,vector\n\"open\nmonitor 27\",3,[1 3]",
        "id,vector,note\n2,[1 2],\"open\r3,[1 3],monitor 27\"",
        "id,vector,note\n2,\"[1 2],open\n3,[1 3]\",monitor",
        "vector,note,id\n[1 2],\"open,2\nmonitor 27\",3",
        "id,vector,\"note\n1,[1 1],monitor 27\"\n2,[1 2],ok",
    ] {
        for delimiter in [",", ";", "\t", "|"] {
            let result = read_bytes("rows.csv", text.replace(',', delimiter), &[]);
            let message = result.expect_err(text).to_string();
            assert!(message.contains("--allow-multiline-cells"), "{message}");
        }
    }
}

#[test]
fn multiline_text_is_read_with_the_flag_or_a_quoted_header() {
    for note in [
        "Hi Ann,\nthanks, Bob",
        "Hi, Ann\n3,000 USD",
        "see [1], [2], [3], and\nalso [4], [5], [6], too",
        "a, b = [], []\nc, d = [], []\n",
        "an example,[2 1]\r\n3,of a row",
    ] {
        let expected = [format!("2 {}", serde_json::json!({"note": note}))];
        for (id_name, flags) in [("id", ALLOW_MULTILINE), ("\"id\"", &[])] {
            let text = format!("{id_name},note,vector\n2,\"{note}\",[1 3]");
            assert_eq!(describe_rows(read_bytes("rows.csv", text, flags)), expected);
        }
    }
}
