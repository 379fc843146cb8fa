//! API keys, which are metadata. The store does not interpret their values.

use tidegate_core::command::API_KEY_PREFIX;
use tidegate_core::limits::MAX_KEYS;
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{Error, ErrorCode, Result};

use super::{Plan, State};

impl State {
    pub(super) fn plan_key_change<'a>(
        &self,
        name: &str,
        value: Option<&'a [u8]>,
    ) -> Result<Plan<'a>> {
        let key = format!("{API_KEY_PREFIX}{name}");
        if !self.catalog.metadata.contains_key(&key) {
            if value.is_none() {
                let message = format!("key {} does not exist", quote(name));
                return Err(Error::new(ErrorCode::NotFound, message));
            }
            let key_count = self.iterate_metadata(API_KEY_PREFIX).count();
            validate_range("number of keys", key_count + 1, 1, MAX_KEYS)?;
        }
        Ok(Plan::SetMetadata(key, value))
    }
}
