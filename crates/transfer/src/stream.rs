//! Standard input and output, pipes and devices, which can be read or written only once, in order.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

/// Stands for standard input or output.
const STANDARD_STREAM: &str = "-";
const STDIN_PATHS: [&str; 2] = [STANDARD_STREAM, "/dev/stdin"];
const STDOUT_PATHS: [&str; 2] = [STANDARD_STREAM, "/dev/stdout"];
/// These name an open file descriptor, so they are never replaced, even if it is a regular file's.
const DESCRIPTOR_PREFIXES: [&str; 5] = [
    "/dev/stdin",
    "/dev/stdout",
    "/dev/stderr",
    "/dev/fd",
    "/proc/self/fd",
];

/// Returns whether `path` is `-`, a file descriptor, a named pipe or a character device.
pub(crate) fn is_stream(path: &Path) -> bool {
    path.as_os_str() == STANDARD_STREAM
        || DESCRIPTOR_PREFIXES
            .iter()
            .any(|prefix| path.starts_with(prefix))
        || path.metadata().is_ok_and(|metadata| {
            metadata.file_type().is_fifo() || metadata.file_type().is_char_device()
        })
}

/// Returns whether `path` is a stream that a reader cannot open again or rewind.
pub(crate) fn is_sequential_input(path: &Path) -> bool {
    path.as_os_str() == STANDARD_STREAM || (is_stream(path) && !path.is_file())
}

/// Returns the name of the input `path` in messages.
pub(crate) fn get_input_name(path: &Path) -> &Path {
    match is_one_of(path, STDIN_PATHS) {
        true => Path::new("standard input"),
        false => path,
    }
}

/// Returns the name of the output `path` in messages.
pub(crate) fn get_output_name(path: &Path) -> &Path {
    match is_one_of(path, STDOUT_PATHS) {
        true => Path::new("standard output"),
        false => path,
    }
}

/// Opens a stream or a regular file. For a named pipe, it blocks until that has a writer.
pub(crate) fn open_input(path: &Path) -> io::Result<File> {
    match is_one_of(path, STDIN_PATHS) {
        true => duplicate_descriptor(io::stdin()),
        false => File::open(path),
    }
}

/// For a named pipe, it blocks until that has a reader.
pub(crate) fn open_output_stream(path: &Path) -> io::Result<File> {
    match is_one_of(path, STDOUT_PATHS) {
        true => duplicate_descriptor(io::stdout()),
        false => OpenOptions::new().append(true).open(path),
    }
}

/// Returns `stream` as a file without a buffer.
pub(crate) fn duplicate_descriptor(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}

fn is_one_of(path: &Path, names: [&str; 2]) -> bool {
    names.iter().any(|&name| path.as_os_str() == name)
}
