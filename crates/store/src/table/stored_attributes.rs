//! Access to the attributes of a row version.

use std::borrow::Cow;
use std::fmt;

use tidegate_filter::{Filter, GroupAttribute, GroupValues, Projection};

use super::slots::LongAttributes;
use crate::disk::StoredBytes;

/// The attributes of a [`Row`](super::Row): a compact JSON object. If it has long strings, only its
/// [elided form](tidegate_filter::elision) stays in memory, and the object is read from a file.
#[derive(Clone, Copy)]
pub struct StoredAttributes<'a> {
    pub(super) elided: &'a str,
    pub(super) long: Option<&'a LongAttributes>,
}

impl<'a> StoredAttributes<'a> {
    /// Returns the size of the object.
    #[inline]
    pub fn get_size_bytes(self) -> usize {
        self.long
            .map_or(self.elided.len(), LongAttributes::get_size_bytes)
    }

    /// Returns the size of what is on the heap.
    pub fn get_heap_size_bytes(self) -> usize {
        let long_bytes = self.long.and_then(|long| long.get_bytes().get_heap_bytes());
        self.elided.len() + long_bytes.map_or(0, <[u8]>::len)
    }

    /// Returns the object if it has long strings.
    pub(crate) fn get_long_bytes(self) -> Option<StoredBytes<'a>> {
        self.long.map(LongAttributes::get_bytes)
    }

    /// Returns whether the object differs from its elided form.
    #[inline]
    pub fn has_long_strings(self) -> bool {
        self.long.is_some()
    }

    /// Returns the elided form. It reads no file.
    #[inline]
    pub fn get_elided(self) -> &'a str {
        self.elided
    }

    /// Returns the object. A request whose output will be [discarded](crate::disk) can get owned zeros.
    #[inline]
    pub fn read(self) -> Cow<'a, str> {
        self.long
            .map_or(Cow::Borrowed(self.elided), read_long_attributes)
    }

    /// Starts loading what [`read`](Self::read) needs.
    #[inline]
    pub fn prefetch(self) {
        if let Some(long) = self.long {
            long.prefetch();
        }
    }

    /// Returns whether testing `filter` has to [`read`](Self::read) more than the elided form.
    #[inline]
    pub fn is_read_by(self, filter: &Filter) -> bool {
        self.has_long_strings() && filter.needs_long_strings(self.elided)
    }

    /// Returns whether [`project`](Self::project) has to [`read`](Self::read) more than the elided form.
    #[inline]
    pub fn is_read_by_projection(self, projection: Option<&Projection>) -> bool {
        self.has_long_strings()
            && projection.is_none_or(|names| names.needs_long_strings(self.elided))
    }

    /// Returns the object, or only its parts in `projection`.
    #[inline]
    pub fn project(self, projection: Option<&Projection>) -> Cow<'a, str> {
        match projection {
            None => self.read(),
            Some(names) if self.is_read_by_projection(projection) => {
                names.apply(&self.read()).into()
            }
            Some(names) => names.apply(self.elided).into(),
        }
    }

    /// Returns the row's values of `attribute`.
    pub fn list_group_values(self, attribute: &GroupAttribute) -> GroupValues {
        let values = attribute.list_values(self.elided);
        values
            .or_else(|| attribute.list_values(&self.read()))
            .unwrap_or_default()
    }

    /// Returns whether the row passes `filter`.
    #[inline]
    pub fn matches(self, filter: &Filter) -> bool {
        match self.is_read_by(filter) {
            true => filter.matches(&self.read()),
            false => filter.matches(self.elided),
        }
    }
}

fn read_long_attributes(long: &LongAttributes) -> Cow<'_, str> {
    let text = match long.get_bytes().read() {
        Cow::Borrowed(bytes) => str::from_utf8(bytes).ok().map(Cow::Borrowed),
        Cow::Owned(bytes) => String::from_utf8(bytes).ok().map(Cow::Owned),
    };
    text.expect("verified attributes are UTF-8")
}

impl PartialEq for StoredAttributes<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.read() == other.read()
    }
}

impl fmt::Debug for StoredAttributes<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.elided.fmt(formatter)
    }
}
