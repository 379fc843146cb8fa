//! The saved images of all three indexes, compared with a scan of the rows.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Filter;

use crate::fixture::*;
use crate::text::{Model, change_rows, check_filters, create_row, set_text_attributes};

pub type Files = BTreeMap<PathBuf, Vec<u8>>;

fn read_files(directory: &Path) -> Files {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    Files::from_iter(paths.flat_map(|path| match path.is_dir() {
        true => read_files(&path),
        false => Files::from([(path.clone(), fs::read(path).unwrap())]),
    }))
}

pub fn read_images(directory: &TempDir) -> Files {
    read_files(&directory.path().join("indexes"))
}

fn sum_bytes(files: &Files) -> usize {
    files.values().map(Vec::len).sum()
}

fn create_fixture(rng: &mut StdRng) -> (Fixture, Model) {
    let (mut fixture, mut model) = (
        Fixture::new(IndexKind::default(), Metric::Cosine),
        Model::new(),
    );
    set_text_attributes(&mut fixture, &["body", "notes.text"]);
    change_rows(&mut fixture, &mut model, 5_000, rng);
    check_rows(&fixture, &model);
    (fixture, model)
}

fn check_rows(fixture: &Fixture, model: &Model) {
    let applied_timestamp = fixture.store.get_applied_timestamp();
    wait_until("every index has every row", || {
        let mut indexes = fixture.engine.get_status().indexes.into_iter();
        indexes
            .all(|index| index.backlog_rows == 0 && index.watermark.covers(applied_timestamp))
            .then_some(())
    });
    fixture.wait_until_indexed();
    check_filters(&fixture.open_view(), model);
    let rows = model
        .keys()
        .map(|&number| create_row(number, String::new()));
    fixture.assert_rows_are_found(&Vec::from_iter(rows.step_by(20)));
}

#[test]
fn saves_append_the_changes_and_a_start_indexes_no_row() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (fixture, mut model) = create_fixture(rng);
    let mut directory = fixture.close();
    for _ in 0..4 {
        let old_files = read_images(&directory);
        let mut fixture = Fixture::open(directory);
        check_rows(&fixture, &model);
        assert_eq!(fixture.engine.get_status().inserted_rows, 0);
        let old_row_count = model.len() as u64;
        change_rows(&mut fixture, &mut model, 100, rng);
        check_rows(&fixture, &model);
        // Until then, a row with an unchanged vector shares the entries of its expired version.
        wait_until("the expired rows are removed", || {
            let status = fixture.engine.get_status();
            let row_count = old_row_count + status.inserted_rows - status.removed_rows;
            (row_count == model.len() as u64).then_some(())
        });
        directory = fixture.close();
        let files = read_images(&directory);
        assert!(old_files.keys().all(|path| files.contains_key(path)));
        // Training can replace any number of a small vector index's lists.
        for name in ["attributes-parts", "text-parts"] {
            let [old_bytes, bytes] = [&old_files, &files].map(|files| {
                let mut files = files.clone();
                files.retain(|path, _| path.to_string_lossy().contains(name));
                sum_bytes(&files)
            });
            assert!(
                (1..old_bytes / 10).contains(&(bytes - old_bytes)),
                "{name} grew from {old_bytes} to {bytes} bytes"
            );
        }
    }
}

#[test]
fn any_mix_of_lost_damaged_stale_and_foreign_files_gives_right_answers() {
    let rng = &mut StdRng::seed_from_u64(2);
    // This store has the same collection id, ids and commit timestamps, with other attributes.
    let foreign_directory = create_fixture(rng).0.close();
    let (fixture, mut model) = create_fixture(rng);
    let mut directory = fixture.close();
    let foreign_files = read_images(&foreign_directory)
        .into_iter()
        .map(|(path, bytes)| {
            (
                directory
                    .path()
                    .join(path.strip_prefix(&foreign_directory).unwrap()),
                bytes,
            )
        });
    let mut versions = vec![Files::from_iter(foreign_files)];
    for round in 0..8 {
        let replacement = versions.choose(rng).filter(|_| round % 2 == 0).cloned();
        versions.push(read_images(&directory));
        for (path, bytes) in replacement.unwrap_or_default() {
            fs::write(path, bytes).unwrap();
        }
        let files = read_images(&directory);
        for (path, mut bytes) in files.clone().into_iter().filter(|_| round > 0) {
            match rng.random_range(0..16) {
                0 => bytes.truncate(rng.random_range(0..bytes.len())),
                1 => *bytes.choose_mut(rng).unwrap() ^= 1,
                2 => bytes.clone_from(files.values().choose(rng).unwrap()),
                _ => {}
            }
            fs::write(&path, bytes).unwrap();
            if rng.random_ratio(1, 16) {
                fs::remove_file(path).unwrap();
            }
        }
        let mut fixture = Fixture::open(directory);
        check_rows(&fixture, &model);
        // Loaded rows are removed, and the second batch reuses their slots.
        for _ in 0..2 {
            change_rows(&mut fixture, &mut model, 1_000, rng);
            check_rows(&fixture, &model);
        }
        directory = fixture.close();
    }
}

#[test]
fn a_purge_removes_deleted_rows_from_every_image() {
    let rng = &mut StdRng::seed_from_u64(3);
    let (mut fixture, model) = create_fixture(rng);
    let words = Vec::from_iter((0..5_000).map(|index| format!("x{index}"))).join(" ");
    let attributes = format!(r#"{{"body":"{words}","private_name":"private_value"}}"#);
    fixture.write(&[create_row(7_000, attributes)], &[]);
    fixture.wait_until_indexed();
    let mut directory = fixture.close();
    let key = tidegate_core::RowKey::from_id("7000").0.to_ne_bytes();
    let mut text_sizes = Vec::new();
    for is_present in [true, false] {
        let mut fixture = Fixture::open(directory);
        fixture.wait_until_indexed();
        // The indexes keep the deleted row for this view.
        let view = fixture.open_view();
        if !is_present {
            fixture.write(&[], &[7_000]);
        }
        fixture.engine.purge_files().unwrap();
        // No later save may restore the row's data either.
        fixture.engine.shutdown();
        drop(view);
        directory = fixture.close();
        let mut files = read_images(&directory);
        for marker in [&key[..], b"private_name", b"private_value"] {
            let has_marker =
                |bytes: &Vec<u8>| bytes.windows(marker.len()).any(|window| window == marker);
            assert_eq!(files.values().any(has_marker), is_present, "{marker:?}");
        }
        files.retain(|path, _| path.to_string_lossy().contains("text-parts"));
        text_sizes.push(sum_bytes(&files));
    }
    // The text index stores a hash of each term.
    assert!(text_sizes[0] - text_sizes[1] >= 5_000 * size_of::<u64>());
    let fixture = Fixture::open(directory);
    check_rows(&fixture, &model);
    assert_eq!(fixture.engine.get_status().inserted_rows, 0);
}

#[test]
fn the_names_of_deleted_rows_make_room_for_names_that_were_refused() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let names = Vec::from_iter((0..4_096).map(|index| format!(r#""name{index}":1"#)));
    fixture.write(
        &[create_row(9_000, format!("{{{}}}", names.join(",")))],
        &[],
    );
    fixture.wait_until_indexed();
    fixture.load(&generate_rows(0..2_000));
    let filter = Filter::parse(r#"{"group":3}"#).unwrap();
    for has_wide_row in [true, false] {
        fixture.wait_until_indexed();
        if !has_wide_row {
            fixture.write(&[], &[9_000]);
            // The header of the image lists the names that have terms.
            wait_until("the name is indexed", || {
                let mut paths = fixture.list_index_files().into_iter();
                let path = paths.find(|path| path.extension() == Some("attributes".as_ref()))?;
                String::from_utf8_lossy(&fs::read(path).ok()?)
                    .contains("group")
                    .then_some(())
            });
        }
        assert_eq!(fixture.open_view().count_rows(Some(&filter)), Ok(200));
        fixture = Fixture::open(fixture.close());
        assert_eq!(fixture.open_view().count_rows(Some(&filter)), Ok(200));
    }
}

#[test]
fn a_purge_of_a_few_rows_rewrites_only_their_parts() {
    let rng = &mut StdRng::seed_from_u64(4);
    let (fixture, mut model) = create_fixture(rng);
    // The purge leaves images without expired rows, to which the next run appends.
    fixture.engine.purge_files().unwrap();
    let mut fixture = Fixture::open(fixture.close());
    fixture.wait_until_indexed();
    fixture.engine.purge_files().unwrap();
    let words = Vec::from_iter((0..1_000).map(|index| format!("x{index}"))).join(" ");
    let rows = [(7_000, &*words, "private_value"), (7_001, "", "kept_value")].map(
        |(number, body, tag)| create_row(number, format!(r#"{{"body":"{body}","tag":"{tag}"}}"#)),
    );
    fixture.write(&rows, &[]);
    fixture.wait_until_indexed();
    let directory = fixture.close();
    let old_files = read_images(&directory);

    let mut fixture = Fixture::open(directory);
    fixture.wait_until_indexed();
    fixture.write(&[], &[7_000]);
    fixture.engine.purge_files().unwrap();
    let directory = fixture.close();
    let files = read_images(&directory);
    let key = tidegate_core::RowKey::from_id("7000").0.to_ne_bytes();
    for marker in [&key[..], b"private_value"] {
        let has_marker =
            |bytes: &Vec<u8>| bytes.windows(marker.len()).any(|window| window == marker);
        assert!(old_files.values().any(has_marker), "{marker:?}");
        assert!(!files.values().any(has_marker), "{marker:?}");
    }
    let select_files = |files: &Files, name: &str| {
        let mut files = files.clone();
        files.retain(|path, _| path.to_string_lossy().contains(name));
        files
    };
    // Training can move any number of a small vector index's rows into the part of the deleted one.
    for name in ["attributes-parts", "text-parts"] {
        let mut new_files = select_files(&files, name);
        new_files.retain(|path, _| !old_files.contains_key(path));
        assert_eq!(new_files.len(), 1, "{name}");
        assert!(sum_bytes(&new_files) < 1_000, "{name}");
    }

    let mut fixture = Fixture::open(directory);
    fixture.wait_until_indexed();
    assert_eq!(fixture.engine.get_status().inserted_rows, 0);
    let filter = Filter::parse(r#"{"tag":"kept_value"}"#).unwrap();
    assert_eq!(fixture.open_view().count_rows(Some(&filter)), Ok(1));
    fixture.write(&[], &[7_001]);
    change_rows(&mut fixture, &mut model, 100, rng);
    check_rows(&fixture, &model);
}

#[test]
fn a_new_base_that_would_overlap_a_purge_is_left_to_it() {
    tidegate_scheduler::set_next_purge_time(std::time::Instant::now());
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.load(&generate_rows(0..1_100));
    fixture.wait_until_indexed();
    let directory = fixture.close();
    let is_attribute_part = |path: &PathBuf| path.to_string_lossy().contains("attributes-parts");
    let mut paths = read_images(&directory).into_keys();
    let base_path = paths.find(is_attribute_part).unwrap();
    let mut fixture = Fixture::open(directory);
    fixture.wait_until_indexed();
    let mut paths = fixture.list_index_files().into_iter();
    let header_path = paths.find(|path| path.extension() == Some("attributes".as_ref()));
    let read_header = || fs::read(header_path.as_ref().unwrap()).unwrap();
    // The last save starts after the rows have grown fivefold.
    for numbers in [1_100..6_000, 6_000..7_100, 7_100..8_200] {
        let header = read_header();
        fixture.load(&generate_rows(numbers));
        fixture.wait_until_indexed();
        wait_until("the index is saved", || {
            (read_header() != header).then_some(())
        });
    }
    assert!(base_path.exists());
    fixture.engine.purge_files().unwrap();
    assert!(!base_path.exists());
}
