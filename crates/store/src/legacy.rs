//! The manifest of cluster versions 1 to 3, whose fields are encoded by position.
//!
//! The conversions name only the released fields, so any later field has its default value.
#![allow(clippy::needless_update)]

use serde::de::DeserializeOwned;
use tidegate_core::CollectionId;

use crate::checkpoint::manifest::{
    BlockRecord, MANIFEST_FORMAT, Manifest, SegmentRecord, StoredFile,
};
use crate::file::FileFormat;

pub(crate) const MANIFEST_FORMAT_V1: FileFormat = FileFormat {
    version: 1,
    ..MANIFEST_FORMAT
};

type Segment<'a> = (StoredFile, Vec<Block<'a>>);
type Block<'a> = (CollectionId, u32, &'a [u8]);

/// Returns `manifest` as release 0.3 reads it.
pub(crate) fn encode_manifest(manifest: &Manifest) -> postcard::Result<Vec<u8>> {
    let segments = Vec::from_iter(manifest.segments.iter().map(|segment| -> Segment<'_> {
        let blocks = segment.blocks.iter();
        let blocks = blocks.map(|block| (block.collection, block.row_count, &block.live_rows[..]));
        (segment.file, blocks.collect())
    }));
    let content = postcard::to_stdvec(&(
        manifest.timestamp,
        &manifest.log_state,
        &manifest.collections,
        segments,
        &manifest.request_files,
        &manifest.metadata,
    ))?;
    match &manifest.request_expiry {
        Some(expiry) => postcard::to_extend(&(expiry, &manifest.rebuilds), content),
        None => Ok(content),
    }
}

pub(crate) fn decode_manifest(content: &[u8]) -> postcard::Result<Manifest> {
    let ((timestamp, log_state, collections, segments, request_files), mut trailers) =
        postcard::take_from_bytes::<(_, _, _, Vec<Segment<'_>>, _)>(content)?;
    let convert_block = |(collection, row_count, live_rows): Block<'_>| BlockRecord {
        collection,
        row_count,
        live_rows: live_rows.to_vec(),
        ..BlockRecord::default()
    };
    let convert_segment = |(file, blocks): Segment<'_>| SegmentRecord {
        file,
        blocks: blocks.into_iter().map(convert_block).collect(),
        ..SegmentRecord::default()
    };
    Ok(Manifest {
        timestamp,
        log_state,
        collections,
        segments: segments.into_iter().map(convert_segment).collect(),
        request_files,
        metadata: take_trailer(&mut trailers)?.unwrap_or_default(),
        request_expiry: take_trailer(&mut trailers)?,
        rebuilds: take_trailer(&mut trailers)?.unwrap_or_default(),
        ..Manifest::default()
    })
}

/// Removes the next value from `trailers`. A file can end before any of them.
fn take_trailer<T: DeserializeOwned>(trailers: &mut &[u8]) -> postcard::Result<Option<T>> {
    if trailers.is_empty() {
        return Ok(None);
    }
    let (value, rest) = postcard::take_from_bytes(trailers)?;
    *trailers = rest;
    Ok(Some(value))
}

#[cfg(test)]
mod tests {
    use tidegate_core::{ClusterVersion, CollectionSettings, IndexKind, Metric};

    use super::*;
    use crate::file::{read_file, write_file};

    #[test]
    fn a_manifest_of_version_3_survives_both_formats() {
        let content = [
            &b"\x09\x01s"[..],
            // Collections.
            b"\x02\x01\x01a\x03\x02\x00\x02\x01b\x04\x01\x01\x00",
            // Segments and request files.
            b"\x01\x05\x06\x07\x01\x01\x03\x01\x05\x01\x08\x06\x07\x04",
            // Metadata, the request expiry and rebuilds.
            b"\x01\x01k\x03\x01v\x0a\x0b\x01\x00\x02\x01\x02\x08",
        ]
        .concat();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("manifest");
        write_file(&path, MANIFEST_FORMAT_V1, &content).unwrap();
        for (version, format) in [
            (ClusterVersion::V4, MANIFEST_FORMAT),
            (ClusterVersion::V3, MANIFEST_FORMAT_V1),
        ] {
            let manifest = Manifest::read(&path).unwrap();
            let collection = &manifest.collections[1];
            assert_eq!(collection.settings, CollectionSettings::new(4, Metric::Dot));
            assert_eq!(collection.index_kind, Some(IndexKind::Graph));
            manifest.write(&path, version).unwrap();
            read_file(&path, format).unwrap();
        }
        assert_eq!(read_file(&path, MANIFEST_FORMAT_V1).unwrap(), content);
    }
}
