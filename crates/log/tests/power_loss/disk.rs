//! Records the files that a power loss could leave.
//!
//! It replaces the C library's `fsync` and `fdatasync` in this test binary, so it sees the calls that
//! the product really makes. Unlike the fault `power-loss` of `tidegate check`, it models directories.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

type Inode = u64;
/// Each name's inode, and whether that is a directory.
type Entries = BTreeMap<OsString, (Inode, bool)>;

static DISKS: Mutex<BTreeMap<PathBuf, Disk>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// Makes this thread's syncs fail with `EIO` and leave clean pages, as Linux does.
    pub static IS_SYNC_FAILING: Cell<bool> = const { Cell::new(false) };
}

/// The changes that reach the disk without a sync.
#[derive(Clone, Copy, PartialEq)]
enum Writeback {
    Nothing,
    Removals,
    /// Only the removal of the last name in each directory.
    LastRemoval,
    /// Renames over existing files.
    Replacements,
    DirectoryEntries,
    HalfOfEachWrite,
}

/// The content of each file, by its relative path.
#[derive(Clone, Default, PartialEq)]
pub struct DiskImage(pub BTreeMap<PathBuf, Arc<Vec<u8>>>);

impl DiskImage {
    /// Replaces everything in `directory`.
    pub fn restore_files(&self, directory: &Path) {
        fs::remove_dir_all(directory).unwrap();
        fs::create_dir(directory).unwrap();
        for (path, content) in &self.0 {
            fs::create_dir_all(directory.join(path).parent().unwrap()).unwrap();
            fs::write(directory.join(path), &**content).unwrap();
        }
    }
}

#[derive(Default)]
struct Disk {
    synced_entries: BTreeMap<Inode, Entries>,
    synced_contents: BTreeMap<Inode, Arc<Vec<u8>>>,
    /// Prevents the reuse of inode numbers.
    open_files: BTreeMap<Inode, File>,
    images: Vec<DiskImage>,
}

impl Disk {
    fn build_image(&self, root: &Path, writeback: Writeback) -> DiskImage {
        let mut image = DiskImage::default();
        let mut directories = vec![(PathBuf::new(), fs::metadata(root).unwrap().ino())];
        while let Some((directory, inode)) = directories.pop() {
            let mut entries = self.synced_entries.get(&inode).cloned().unwrap_or_default();
            let current_entries = list_entries(&root.join(&directory));
            match writeback {
                Writeback::Removals => entries.retain(|name, entry| {
                    current_entries.contains_key(name)
                        || current_entries.values().any(|other| other == entry)
                }),
                Writeback::LastRemoval => {
                    let name = entries
                        .keys()
                        .rfind(|&name| !current_entries.contains_key(name))
                        .cloned();
                    entries.retain(|other, entry| {
                        Some(other) != name.as_ref()
                            || current_entries.values().any(|moved| moved == entry)
                    });
                }
                Writeback::Replacements => {
                    for (name, entry) in &mut entries {
                        *entry = *current_entries.get(name).unwrap_or(entry);
                    }
                }
                Writeback::DirectoryEntries => entries = current_entries,
                Writeback::Nothing | Writeback::HalfOfEachWrite => {}
            }
            for (name, (inode, is_directory)) in entries {
                let path = directory.join(name);
                if is_directory {
                    directories.push((path, inode));
                    continue;
                }
                let mut content = self
                    .synced_contents
                    .get(&inode)
                    .cloned()
                    .unwrap_or_default();
                if writeback == Writeback::HalfOfEachWrite
                    && let Some(file) = self.open_files.get(&inode)
                {
                    let current = fs::read(get_descriptor_path(file.as_raw_fd())).unwrap();
                    apply_half_of_changes(&mut content, &current);
                }
                image.0.insert(path, content);
            }
        }
        image
    }

    fn record_images(&mut self, root: &Path) {
        use Writeback::*;
        for writeback in [
            Nothing,
            Removals,
            LastRemoval,
            Replacements,
            DirectoryEntries,
            HalfOfEachWrite,
        ] {
            let image = self.build_image(root, writeback);
            if !self.images.contains(&image) {
                self.images.push(image);
            }
        }
    }

    fn record_sync(&mut self, path: &Path) {
        let file = File::open(path).unwrap();
        let metadata = file.metadata().unwrap();
        if metadata.is_dir() {
            self.synced_entries
                .insert(metadata.ino(), list_entries(path));
        } else {
            self.synced_contents
                .insert(metadata.ino(), fs::read(path).unwrap().into());
        }
        self.open_files.insert(metadata.ino(), file);
    }
}

fn apply_half_of_changes(content: &mut Arc<Vec<u8>>, current: &[u8]) {
    if **content != current {
        let content = Arc::make_mut(content);
        content.resize(current.len(), 0);
        let offsets =
            Vec::from_iter((0..current.len()).filter(|&offset| content[offset] != current[offset]));
        for &offset in &offsets[..offsets.len() / 2] {
            content[offset] = current[offset];
        }
    }
}

fn list_entries(directory: &Path) -> Entries {
    fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| {
            Some((
                entry.file_name(),
                (entry.ino(), entry.file_type().ok()?.is_dir()),
            ))
        })
        .collect()
}

fn get_descriptor_path(descriptor: c_int) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

/// Observes the syncs below one directory until it is dropped.
pub struct DiskRecorder(PathBuf);

impl DiskRecorder {
    /// Creates the directory `root`.
    pub fn start(root: &Path) -> Self {
        fs::create_dir(root).unwrap();
        let root = root.canonicalize().unwrap();
        DISKS.lock().insert(root.clone(), Disk::default());
        Self(root)
    }

    /// Returns what a power loss could have left since the last call: before each sync, or now.
    pub fn take_images(&self) -> Vec<DiskImage> {
        let mut disks = DISKS.lock();
        let disk = disks.get_mut(&self.0).unwrap();
        disk.record_images(&self.0);
        std::mem::take(&mut disk.images)
    }

    /// Returns only what has been synced.
    pub fn build_synced_image(&self) -> DiskImage {
        DISKS.lock()[&self.0].build_image(&self.0, Writeback::Nothing)
    }
}

impl Drop for DiskRecorder {
    fn drop(&mut self) {
        DISKS.lock().remove(&self.0);
    }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if IS_SYNC_FAILING.get() {
        // SAFETY: the system call takes no pointer, and the location of `errno` is valid on this thread.
        unsafe {
            libc::syscall(libc::SYS_fsync, descriptor);
            *libc::__errno_location() = libc::EIO;
        }
        return -1;
    }
    let link = get_descriptor_path(descriptor);
    let path = fs::read_link(&link).unwrap();
    if let Some((root, disk)) = DISKS
        .lock()
        .iter_mut()
        .find(|(root, _)| path.starts_with(root))
    {
        disk.record_images(root);
        disk.record_sync(&link);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

pub fn is_first_page_cached(file: &File) -> bool {
    let mut residency = 0;
    // SAFETY: the mapping is never accessed, and `mincore` writes one byte for its one page.
    unsafe {
        let address = libc::mmap(
            std::ptr::null_mut(),
            1,
            libc::PROT_READ,
            libc::MAP_SHARED,
            file.as_raw_fd(),
            0,
        );
        assert_eq!(libc::mincore(address, 1, &mut residency), 0);
        libc::munmap(address, 1);
    }
    residency & 1 == 1
}
