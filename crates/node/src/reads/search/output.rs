//! The fields of a search that select among its hits and their attributes.

use tidegate_core::limits::{MAX_GROUP_SIZE, MAX_GROUPED_HITS};
use tidegate_core::validation::validate_range;
use tidegate_core::{Error, Result};
use tidegate_filter::{GroupAttribute, Projection};
use tidegate_index::grouping::Grouping;
use tidegate_proto::AttributeNames;
use tidegate_shard::coordinator::Search;

/// Those fields, as the message has them.
#[derive(Clone, Copy)]
pub(crate) struct OutputFields<'a> {
    pub group_by: &'a str,
    pub group_size: Option<u32>,
    pub attribute_names: Option<&'a AttributeNames>,
}

impl OutputFields<'_> {
    pub fn is_empty(self) -> bool {
        self.group_by.is_empty() && self.group_size.is_none() && self.attribute_names.is_none()
    }
}

/// Those fields, parsed.
pub(super) struct SearchOutput {
    /// With the size of a group.
    group_attribute: Option<(GroupAttribute, usize)>,
    projection: Option<Projection>,
    round_projection: Option<Projection>,
}

impl SearchOutput {
    /// Parses the `fields` of a search for `k` hits. `needs_attributes` tells whether shards supply
    /// the attributes of its hits.
    pub fn parse(fields: OutputFields<'_>, k: usize, needs_attributes: bool) -> Result<Self> {
        let names = fields.attribute_names.map(|list| &list.names[..]);
        let mut output = Self {
            group_attribute: None,
            projection: names.map(Projection::parse).transpose()?,
            round_projection: None,
        };
        if fields.group_by.is_empty() {
            return fields.group_size.map_or(Ok(output), |size| {
                Err(Error::invalid_argument(format!(
                    "group_size {size} needs group_by"
                )))
            });
        }
        let size = fields.group_size.unwrap_or(1) as usize;
        validate_range("group_size", size, 1, MAX_GROUP_SIZE)?;
        validate_range("k times group_size", k * size, 1, MAX_GROUPED_HITS)?;
        output.group_attribute = Some((GroupAttribute::parse(fields.group_by)?, size));
        let names = if needs_attributes {
            names
        } else {
            Some(&[][..])
        };
        output.round_projection =
            names.map(|names| Projection::new([names, &[fields.group_by.to_owned()]].concat()));
        Ok(output)
    }

    pub fn is_grouped(&self) -> bool {
        self.group_attribute.is_some()
    }

    pub fn apply_to<'a>(&'a self, search: &mut Search<'a>) {
        search.query.grouping = self
            .group_attribute
            .as_ref()
            .map(|(attribute, size)| Grouping {
                attribute,
                size: *size,
                is_fused: false,
            });
        search.projection = self.projection.as_ref();
        search.round_projection = self.round_projection.as_ref();
    }
}
