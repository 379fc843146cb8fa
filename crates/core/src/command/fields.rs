//! The tagged fields of a command, which let it gain a field without a new variant.
//!
//! The encoding is the tag and the postcard value of each field that differs from its default, by
//! ascending tag, and then [`END_TAG`]. Unlike [`Tagged`](crate::tagged::Tagged), it borrows from the
//! log entry. An unknown tag fails the decoding, since a replica that skipped it would differ from the others.

pub(super) const END_TAG: u8 = 0;

/// Gives each field of a struct a tag from 1 to 63. A field without one does not compile.
macro_rules! impl_tagged_fields {
    ($type:ty { $($tag:literal => $field:ident,)+ }) => {
        impl<'a> $type {
            /// Returns a mask with the bit `1 << tag` for each field that differs from its default.
            #[inline]
            fn get_field_mask(&self) -> u64 {
                let Self { $($field),+ } = self;
                0 $(| u64::from(!$crate::command::fields::is_default($field)) << $tag)+
            }

            pub(super) fn decode_fields(
                decoder: &mut $crate::command::encoding::Decoder<'a>,
            ) -> Result<Self, $crate::command::encoding::DecodeError> {
                let (mut value, mut previous_tag) = (Self::default(), 0);
                loop {
                    let tag: u8 = decoder.read_value()?;
                    match tag {
                        $crate::command::fields::END_TAG => return Ok(value),
                        $($tag if tag > previous_tag => value.$field = decoder.read_value()?,)+
                        _ => return Err($crate::command::encoding::DecodeError::UnknownTag(tag)),
                    }
                    previous_tag = tag;
                }
            }
        }

        #[allow(clippy::extra_unused_lifetimes, reason = "the type may borrow nothing")]
        impl<'a> serde::Serialize for $crate::command::fields::TaggedFields<'_, $type> {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                use serde::ser::SerializeTuple;
                let mask = self.0.get_field_mask();
                let mut output = serializer.serialize_tuple(mask.count_ones() as usize + 1)?;
                $(if mask & 1 << $tag != 0 {
                    output.serialize_element(&($tag as u8, &self.0.$field))?;
                })+
                output.serialize_element(&$crate::command::fields::END_TAG)?;
                output.end()
            }
        }
    };
}

pub(super) use impl_tagged_fields;

/// Serializes the tagged fields of a value.
pub(super) struct TaggedFields<'a, T>(pub &'a T);

#[inline]
pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Returns whether `field_mask` has a tag above `max_tag`.
pub(super) fn has_later_field(field_mask: u64, max_tag: u8) -> bool {
    field_mask >> max_tag > 1
}
