//! The limits and defaults of the public API.

/// Largest vector dimension.
pub const MAX_DIMENSION: usize = 4096;
/// Largest `k` of a search.
pub const MAX_K: usize = 1000;
/// Largest `group_size` of a search.
pub const MAX_GROUP_SIZE: usize = 1000;
/// Largest product of `k` and `group_size`.
pub const MAX_GROUPED_HITS: usize = 10_000;
/// Most names in `include_attributes`.
pub const MAX_INCLUDED_ATTRIBUTES: usize = 1000;
/// Longest name in `group_by` or `include_attributes`, in bytes.
pub const MAX_ATTRIBUTE_PATH_BYTES: usize = 1024;
/// Longest row id, in bytes.
pub const MAX_ID_BYTES: usize = 512;
/// Longest tenant, in bytes.
pub const MAX_TENANT_BYTES: usize = 255;
/// Longest `tenant_attribute`, in bytes.
pub const MAX_TENANT_ATTRIBUTE_BYTES: usize = 255;
/// Longest [stored id](crate::tenant), in bytes.
pub const MAX_STORED_ID_BYTES: usize = MAX_TENANT_BYTES + 1 + MAX_ID_BYTES;
/// Most collections in a cluster.
pub const MAX_COLLECTIONS: usize = 10_000;
/// Most aliases of one collection.
pub const MAX_ALIASES: usize = 100;
/// Longest collection name, in bytes.
pub const MAX_COLLECTION_NAME_BYTES: usize = 255;
/// Largest attributes object of one row, in bytes of compact JSON.
pub const MAX_ATTRIBUTES_BYTES: usize = 64 << 10;
/// Deepest nesting of the objects and arrays of one row's attributes.
pub const MAX_ATTRIBUTES_DEPTH: usize = 127;
/// Most ids in one write or `get`.
pub const MAX_IDS_PER_REQUEST: usize = 10_000;
/// Largest request body or gRPC request, in bytes.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;
/// Largest total size of the rows or hits in one response, in bytes.
pub const MAX_RESPONSE_BYTES: usize = 256 << 20;
/// Most searches in one batch.
pub const MAX_BATCH_SEARCHES: usize = 256;
/// Deepest nesting of a filter.
pub const MAX_FILTER_DEPTH: usize = 16;
/// Longest `$match` operand or text query, in bytes.
pub const MAX_TEXT_QUERY_BYTES: usize = 16 << 10;
/// Most `text_attributes` of a collection.
pub const MAX_TEXT_ATTRIBUTES: usize = 32;
/// Longest name in `text_attributes`, in bytes.
pub const MAX_TEXT_ATTRIBUTE_NAME_BYTES: usize = 255;
/// Longest session token, in bytes.
pub const MAX_TOKEN_BYTES: usize = 512;
/// Most session tokens in the list of one request.
pub const MAX_TOKENS_PER_REQUEST: usize = 8;
/// Most rows that a session token names.
pub const MAX_OWN_ROWS: usize = 16;
/// Largest magnitude of a vector component. At [`MAX_DIMENSION`], every dot product and squared
/// distance of such vectors is finite in float32.
pub const MAX_COMPONENT_MAGNITUDE: f32 = 1e17;
/// Under cosine, one component must reach this magnitude, so the squared norm is a normal float32.
pub const MIN_COSINE_COMPONENT: f32 = 1e-15;
/// Most API keys in the log.
pub const MAX_KEYS: usize = 10_000;

/// The highest value in the `limits` of an API key.
pub const MAX_KEY_LIMIT: usize = 1_000_000;
/// Longest name of an API key, in bytes.
pub const MAX_KEY_NAME_BYTES: usize = 64;
/// Most `collections` of an API key.
pub const MAX_KEY_COLLECTIONS: usize = 64;
/// Largest `scope` of an API key, in bytes of compact JSON.
pub const MAX_SCOPE_BYTES: usize = 1024;
/// Largest `timeout_ms`.
pub const MAX_TIMEOUT_MS: u32 = 600_000;

/// `limit` of a scan that sets none.
pub const DEFAULT_SCAN_LIMIT: u32 = 100;
/// `timeout_ms` of a read that sets none.
pub const DEFAULT_READ_TIMEOUT_MS: u32 = 1000;
/// `timeout_ms` of a write that sets none.
pub const DEFAULT_WRITE_TIMEOUT_MS: u32 = 5000;
/// `max_staleness_ms` of a read that sets none.
pub const DEFAULT_MAX_STALENESS_MS: u32 = 5000;
