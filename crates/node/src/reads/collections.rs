//! Reads of the catalog.

use tidegate_core::Result;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::validation::validate_collection_name;
use tidegate_index::{CollectionInfo, ReadTarget, ReadView};
use tidegate_proto::{
    Collection, GetCollectionRequest, GetCollectionResponse, ListCollectionsRequest,
    ListCollectionsResponse,
};

use super::LocalRead;

fn build_collection(info: CollectionInfo<'_>) -> Collection {
    Collection {
        name: info.name.to_owned(),
        dimension: info.settings.dimension as u32,
        metric: info.settings.metric.to_string(),
        index: info.index_kind.to_string(),
        vector_type: info.settings.vector_type.to_string(),
        text_attributes: info.text_attributes.to_vec(),
        tenant_attribute: info.tenant_attribute.unwrap_or_default().to_owned(),
        aliases: info.aliases.to_vec(),
    }
}

impl LocalRead for GetCollectionRequest {
    type Parsed = ();

    const READS_ROWS: bool = false;

    fn parse(&self) -> Result<()> {
        validate_collection_name(&self.collection)
    }

    fn get_target(&self, (): &()) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_bulk(&self, (): &(), _: &ReadView) -> bool {
        false
    }

    fn execute(&self, (): &(), view: &ReadView) -> Result<GetCollectionResponse> {
        Ok(GetCollectionResponse {
            collection: Some(build_collection(view.get_collection()?)),
            receipt: None,
        })
    }
}

impl LocalRead for ListCollectionsRequest {
    type Parsed = ();

    fn parse(&self) -> Result<()> {
        Ok(())
    }

    fn get_target(&self, (): &()) -> ReadTarget<'_> {
        ReadTarget::Catalog
    }

    fn is_bulk(&self, (): &(), _: &ReadView) -> bool {
        false
    }

    fn execute(&self, (): &(), view: &ReadView) -> Result<ListCollectionsResponse> {
        let mut collections: Vec<_> = view
            .list_collections()
            .into_iter()
            .filter(|info| !is_staging_name(info.name))
            .map(build_collection)
            .collect();
        collections.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(ListCollectionsResponse {
            collections,
            receipt: None,
        })
    }
}
