//! Accounts for the parsed filters of running requests, which can be over 40 times their text.
//!
//! The searches of a batch, and the subqueries of a search, often have the same long filter. It is
//! parsed and charged once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidegate_core::{Error, Result};
use tidegate_filter::{Filter, MAX_FILTER_BYTES, estimate_parsed_bytes};

use crate::response_memory::{MEMORY_SHARE_BYTES, MIN_CHARGED_BYTES, RETRY_AFTER_MS};

/// Shorter filters are not shared, so ordinary searches take no lock.
const MIN_SHARED_TEXT_BYTES: usize = 4 << 10;

/// Memory belongs to the process, so all of its nodes share these.
static CHARGED_BYTES: AtomicUsize = AtomicUsize::new(0);
static SHARED_FILTERS: Mutex<BTreeMap<Arc<str>, Weak<SharedFilter>>> = Mutex::new(BTreeMap::new());

/// A part of [`CHARGED_BYTES`].
struct Reservation(usize);

impl Reservation {
    fn acquire(byte_count: usize) -> Result<Self> {
        let max_bytes = *MEMORY_SHARE_BYTES;
        let add_bytes = |total: usize| Some(total + byte_count).filter(|&sum| sum <= max_bytes);
        match CHARGED_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes) {
            Ok(_) => Ok(Self(byte_count)),
            Err(_) => Err(Error::overloaded(
                format!(
                    "the parsed filters of running requests have reached this node's limit of \
                     {max_bytes} bytes"
                ),
                RETRY_AFTER_MS,
            )),
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        CHARGED_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

struct SharedFilter {
    text: Arc<str>,
    result: OnceLock<Result<Filter>>,
    _reservation: Reservation,
}

impl SharedFilter {
    fn acquire(text: &str, parsed_bytes: usize) -> Result<Arc<Self>> {
        let mut filters = SHARED_FILTERS.lock();
        if let Some(filter) = filters.get(text).and_then(Weak::upgrade) {
            return Ok(filter);
        }
        let filter = Arc::new(Self {
            _reservation: Reservation::acquire(parsed_bytes)?,
            text: text.into(),
            result: OnceLock::new(),
        });
        filters.insert(Arc::clone(&filter.text), Arc::downgrade(&filter));
        Ok(filter)
    }
}

impl Drop for SharedFilter {
    fn drop(&mut self) {
        let mut filters = SHARED_FILTERS.lock();
        // Another request may have replaced the entry already.
        if (filters.get(&self.text)).is_some_and(|filter| filter.strong_count() == 0) {
            filters.remove(&self.text);
        }
    }
}

/// Counts the filters of one request until it is dropped.
#[derive(Default)]
pub(crate) struct FilterCharge {
    _short_filters: Option<Reservation>,
    _long_filters: Vec<Arc<SharedFilter>>,
}

impl FilterCharge {
    /// Call this before parsing `texts`. Returns `INVALID_ARGUMENT` if they alone exceed the limit,
    /// and `OVERLOADED` if they do together with those of other requests.
    pub(crate) fn admit<'a>(texts: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let (mut short_bytes, mut long_texts) = (0, BTreeSet::new());
        for text in texts {
            match text.len() {
                ..MIN_SHARED_TEXT_BYTES => short_bytes += estimate_parsed_bytes(text),
                MIN_SHARED_TEXT_BYTES..=MAX_FILTER_BYTES => drop(long_texts.insert(text)),
                // The parser refuses it by its length.
                _ => {}
            }
        }
        if short_bytes < MIN_CHARGED_BYTES && long_texts.is_empty() {
            return Ok(Self::default());
        }
        // A shared filter also has a copy of its text.
        let measure_text = |text: &&str| estimate_parsed_bytes(text) + text.len();
        let long_sizes = Vec::from_iter(long_texts.iter().map(measure_text));
        let total_bytes = short_bytes + long_sizes.iter().sum::<usize>();
        let max_bytes = *MEMORY_SHARE_BYTES;
        if total_bytes > max_bytes {
            return Err(Error::invalid_argument(format!(
                "the parsed filters would take {total_bytes} bytes, and this node's memory allows \
                 {max_bytes}; send fewer or shorter filters in one request"
            )));
        }
        let long_filters = (long_texts.into_iter().zip(long_sizes))
            .map(|(text, parsed_bytes)| SharedFilter::acquire(text, parsed_bytes));
        Ok(Self {
            _short_filters: Some(Reservation::acquire(short_bytes)?),
            _long_filters: long_filters.collect::<Result<_>>()?,
        })
    }
}

/// Like [`Filter::parse`], for a text that a [`FilterCharge`] covers.
pub(crate) fn parse_charged_filter(text: &str) -> Result<Filter> {
    let parse = || Filter::parse(text);
    let find_shared = || SHARED_FILTERS.lock().get(text)?.upgrade();
    match (text.len() >= MIN_SHARED_TEXT_BYTES)
        .then(find_shared)
        .flatten()
    {
        Some(shared) => shared.result.get_or_init(parse).clone(),
        None => parse(),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::ErrorCode;

    use super::*;

    #[test]
    fn equal_filters_share_their_memory_and_others_wait_for_it() {
        let [first, second] = [1, 2].map(|key| format!(r#"{{"a":{:?}}}"#, vec![key; 10_000]));
        let charge = FilterCharge::admit([&*first]).unwrap();
        let remainder =
            Reservation::acquire(*MEMORY_SHARE_BYTES - 3 * estimate_parsed_bytes(&first) / 2);
        assert!(remainder.is_ok());

        let other_charge = FilterCharge::admit([&*first]).unwrap();
        let filters = [(); 2].map(|()| parse_charged_filter(&first).unwrap());
        assert!(std::ptr::eq(
            filters[0].get_expression(),
            filters[1].get_expression()
        ));
        let error = FilterCharge::admit([&*second]).err().unwrap();
        assert_eq!(error.code, ErrorCode::Overloaded);

        drop((charge, other_charge));
        assert!(!SHARED_FILTERS.lock().contains_key(&*first));
        assert!(FilterCharge::admit([&*second]).is_ok());
    }
}
