//! Merges the `token` and the `tokens` of a request's options.

use tidegate_core::limits::MAX_TOKENS_PER_REQUEST;
use tidegate_core::validation::parse_token;
use tidegate_core::{Error, Result, SessionToken};

use crate::{ReadOptions, WriteOptions};

#[cold]
fn parse_token_list(token: &str, tokens: &[String]) -> Result<Option<SessionToken>> {
    if tokens.len() > MAX_TOKENS_PER_REQUEST {
        return Err(Error::invalid_argument(format!(
            "tokens: length must be at most the limit of {MAX_TOKENS_PER_REQUEST}, got {}",
            tokens.len()
        )));
    }
    let mut merged = parse_token(token)?;
    for text in tokens {
        match (&mut merged, parse_token(text)?) {
            (Some(merged), Some(token)) => merged.merge(&token)?,
            (Some(_), None) => {}
            (None, token) => merged = token,
        }
    }
    Ok(merged)
}

macro_rules! implement_token_methods {
    ($options:ident) => {
        impl $options {
            /// Returns the token that covers `token` and all of `tokens`. Empty strings are skipped.
            ///
            /// # Errors
            ///
            /// `INVALID_TOKEN` if one is corrupt or they belong to different clusters, and
            /// `INVALID_ARGUMENT` if `tokens` exceeds [`MAX_TOKENS_PER_REQUEST`].
            #[inline]
            pub fn parse_tokens(&self) -> Result<Option<SessionToken>> {
                if self.tokens.is_empty() {
                    return parse_token(&self.token);
                }
                parse_token_list(&self.token, &self.tokens)
            }

            /// Merges `tokens` into `token`, the only field that a node of release 0.3.0 reads. It
            /// has the errors of [`Self::parse_tokens`].
            #[inline]
            pub fn merge_tokens(&mut self) -> Result<()> {
                if !self.tokens.is_empty() {
                    let merged = parse_token_list(&self.token, &self.tokens)?;
                    self.token = merged.map_or_else(String::new, |token| token.encode());
                    self.tokens.clear();
                }
                Ok(())
            }
        }
    };
}

implement_token_methods!(ReadOptions);
implement_token_methods!(WriteOptions);
