//! Files that the kernel deletes with their last descriptor, unless they have been given a name.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, linkat};

fn format_descriptor_path(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// Creates a file in the directory of `destination`. Fails without `O_TMPFILE`, as on NFS.
#[cfg(target_os = "linux")]
pub(crate) fn create_unnamed_file(destination: &Path) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;

    let file = File::options()
        .write(true)
        .custom_flags(libc::O_TMPFILE)
        .mode(0o600)
        .open(destination.with_file_name("."))?;
    // The link needs that path.
    std::fs::metadata(format_descriptor_path(&file))?;
    Ok(file)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn create_unnamed_file(_destination: &Path) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Gives `file` the name `path`, and makes its new link count durable.
pub(crate) fn link_unnamed_file(file: &File, path: &Path) -> io::Result<()> {
    let source = format_descriptor_path(file);
    linkat(CWD, source, CWD, path, AtFlags::SYMLINK_FOLLOW)?;
    file.sync_all()
}
