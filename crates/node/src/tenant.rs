//! The tenant that a request selects, by its field `tenant` or by the scope of its key.
//!
//! Only the catalog tells whether a collection has tenants. A read therefore selects its tenant on the
//! view that answers it, and a write on the accepting node's catalog, which the store then confirms.

use std::borrow::Cow;
use std::fmt::Display;

use tidegate_core::tenant::encode_id;
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_filter::json::JsonText;
use tidegate_filter::{Filter, Scope, normalize_tenant, parse_tenant};
use tidegate_index::{ReadView, SearchQuery};

/// Checks the field `tenant` of a request, which is empty if it is absent.
#[inline]
pub(crate) fn validate_tenant_field(tenant: &str) -> Result<()> {
    match tenant {
        "" => Ok(()),
        _ => parse_tenant("tenant", tenant).map(drop),
    }
}

/// Returns the error for a `tenant` in a request to `collection`, which has no tenants.
pub(crate) fn refuse_tenant(tenant: &str, collection: &str) -> Error {
    Error::invalid_argument(format!(
        "tenant is {}, but collection {} has no tenant_attribute",
        quote(tenant),
        quote(collection)
    ))
}

/// Returns the error for the id in `field` of a request without `tenant`.
pub(crate) fn require_tenant(field: impl Display, attribute: &str) -> Error {
    Error::invalid_argument(format!(
        "tenant is missing, which {field} needs: the collection has tenant_attribute {}, so an id is \
         unique only within a tenant",
        quote(attribute)
    ))
}

/// One tenant of one collection.
pub(crate) struct Tenant<'a> {
    pub attribute: &'a str,
    /// As the request or the scope has it.
    pub spelling: Cow<'a, str>,
    /// As stored ids have it.
    pub name: Cow<'a, str>,
    /// Whether the scope names it. The request's filters then have its equality already.
    pub is_in_scope: bool,
}

impl<'a> Tenant<'a> {
    /// Returns the tenant of a request with the field `tenant` in a collection with `attribute`, or
    /// `None` if the request covers all tenants.
    pub fn select(
        attribute: &'a str,
        tenant: &'a str,
        scope: Option<&'a Scope>,
    ) -> Result<Option<Self>> {
        let requested = (!tenant.is_empty()).then(|| Self {
            attribute,
            spelling: tenant.into(),
            name: normalize_tenant(tenant),
            is_in_scope: false,
        });
        let Some(value) =
            scope.and_then(|scope| JsonText::new(scope.as_str()).find_member(attribute))
        else {
            return Ok(requested);
        };
        let deny = |message| Error::new(ErrorCode::PermissionDenied, message);
        let spelling = value.to_string().unwrap_or_default();
        let name = parse_tenant("its value", &spelling).map_err(|error| {
            deny(format!(
                "the scope of the API key has {} as tenant_attribute {}, which is not a valid tenant: \
                 it must be a string, and {}",
                value.as_str(),
                quote(attribute),
                error.message
            ))
        })?;
        match requested {
            Some(requested) if requested.name != name => Err(deny(format!(
                "tenant is {}, but the scope of the API key has {}",
                quote(tenant),
                quote(&spelling)
            ))),
            _ => Ok(Some(Self {
                attribute,
                name: name.into_owned().into(),
                spelling,
                is_in_scope: true,
            })),
        }
    }

    /// Like [`Self::select`], for the collection of `view`, which may have no tenants.
    #[inline]
    pub fn select_in_view(
        view: &'a ReadView,
        tenant: &'a str,
        scope: Option<&'a Scope>,
    ) -> Result<Option<Self>> {
        let collection = view.get_collection()?;
        match collection.tenant_attribute {
            Some(attribute) => Self::select(attribute, tenant, scope),
            None if tenant.is_empty() => Ok(None),
            None => Err(refuse_tenant(tenant, collection.name)),
        }
    }

    pub fn encode_id(&self, id: &str) -> String {
        encode_id(&self.name, id)
    }

    /// Returns the scope of the tenant's rows.
    pub fn to_scope(&self) -> Scope {
        Scope::from_equality(self.attribute, &self.spelling)
    }

    /// Returns the scope of the tenant's rows in `scope`, which does not name the tenant.
    pub fn restrict_scope(&self, scope: Option<&Scope>) -> Scope {
        match scope {
            Some(scope) => self.to_scope().intersect(scope),
            None => self.to_scope(),
        }
    }

    /// Returns the filter that passes those of the tenant's rows that pass the request's `filter`.
    pub fn restrict_filter(&self, filter: Option<&Filter>) -> Filter {
        match filter {
            Some(filter) if self.is_in_scope => filter.clone(),
            Some(filter) => self.to_scope().get_filter().intersect(filter),
            None => self.to_scope().get_filter().clone(),
        }
    }
}

/// What a search in a collection with tenants has in place of the caller's fields.
#[derive(Default)]
pub(crate) struct TenantQuery {
    stored_id: Option<String>,
    filter: Option<Filter>,
    scope: Option<Scope>,
}

impl TenantQuery {
    /// Translates `query`, whose request has the field `tenant`, for the collection of `view`.
    #[inline]
    pub fn new(view: &ReadView, tenant: &str, query: &SearchQuery<'_>) -> Result<Self> {
        if tenant.is_empty() && query.scope.is_none() && query.id.is_none() {
            return Ok(Self::default());
        }
        let Some(tenant) = Tenant::select_in_view(view, tenant, query.scope)? else {
            return match view.get_collection()?.tenant_attribute {
                Some(attribute) if query.id.is_some() => Err(require_tenant("id", attribute)),
                _ => Ok(Self::default()),
            };
        };
        let mut translation = Self {
            stored_id: query.id.map(|id| tenant.encode_id(id)),
            ..Self::default()
        };
        if !tenant.is_in_scope {
            let scope = tenant.restrict_scope(query.scope);
            translation.filter = Some(match query.filter {
                None => scope.get_filter().clone(),
                filter => tenant.restrict_filter(filter),
            });
            translation.scope = Some(scope);
        }
        Ok(translation)
    }

    #[inline]
    pub fn apply_to<'a>(&'a self, query: SearchQuery<'a>) -> SearchQuery<'a> {
        SearchQuery {
            id: self.stored_id.as_deref().or(query.id),
            filter: self.filter.as_ref().or(query.filter),
            scope: self.scope.as_ref().or(query.scope),
            ..query
        }
    }
}
