//! The field `include_attributes`, which is a boolean or a list of names.

use std::fmt;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidegate_core::limits::MAX_INCLUDED_ATTRIBUTES;
use tidegate_proto::AttributeNames;
use utoipa::openapi::{ArrayBuilder, ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use super::json::BoundedList;

/// The two fields of gRPC that stand for it.
#[derive(Default)]
pub(super) struct IncludeAttributes {
    pub flag: Option<bool>,
    pub names: Option<AttributeNames>,
}

impl PartialSchema for IncludeAttributes {
    fn schema() -> RefOr<Schema> {
        let name = ObjectBuilder::new()
            .schema_type(Type::String)
            .max_length(Some(tidegate_core::limits::MAX_ATTRIBUTE_PATH_BYTES));
        OneOfBuilder::new()
            .item(ObjectBuilder::new().schema_type(Type::Boolean))
            .item(ArrayBuilder::new().items(name).max_items(Some(MAX_INCLUDED_ATTRIBUTES)))
            .description(Some("Whether to return attributes, or the names and nested paths of those to return. The default is true."))
            .into()
    }
}

impl ToSchema for IncludeAttributes {}

impl<'de> Deserialize<'de> for IncludeAttributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::default())
    }
}

impl<'de> Visitor<'de> for IncludeAttributes {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a boolean or a list of attribute names")
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<Self, E> {
        Ok(Self {
            flag: Some(flag),
            ..self
        })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<Self, A::Error> {
        let list = BoundedList::<_, MAX_INCLUDED_ATTRIBUTES>::deserialize(
            SeqAccessDeserializer::new(elements),
        )?;
        Ok(Self {
            names: Some(AttributeNames { names: list.0 }),
            ..self
        })
    }
}
