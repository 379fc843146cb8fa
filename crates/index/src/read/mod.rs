//! Reads: views at one watermark, and the searches and scans that run on them.

mod count;
mod exact;
mod filtered;
mod fusion;
mod groups;
mod hybrid;
mod match_count;
mod open;
mod parallel;
mod scan;
pub(crate) mod search;
pub(crate) mod tenant;
mod text;
pub(crate) mod top_hits;
mod view;

pub use self::open::{Lag, ReadTarget, ViewRefusal};
pub use self::scan::{ScanCursor, ScanPage};
pub use self::text::TextQuery;
pub use self::view::{CollectionInfo, Hit, ReadView, SearchQuery};
