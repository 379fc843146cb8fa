//! Runs the rounds of a [grouped search](tidegate_index::grouping) on shards, at the watermark of its attempt.

use tidegate_core::Result;
use tidegate_index::collector::Ranked;
use tidegate_index::grouping::{GroupedSearch, Grouping, add_group_filter};
use tidegate_proto::Hit;

use super::Search;
use super::attempt::Attempt;
use super::memory::HitCharge;
use super::merge::rank_hit;
use super::plan::SearchPlan;

impl Attempt<'_> {
    /// `plan` continues the first round.
    pub async fn run_grouped_search(
        &self,
        search: &Search<'_>,
        grouping: Grouping<'_>,
        mut plan: Option<SearchPlan>,
    ) -> Result<Vec<Hit>> {
        let (mut groups, mut round) = GroupedSearch::start(&search.query, grouping);
        loop {
            let measure_hit = |hit: &Ranked<String, Hit>| hit.key.len() + hit.item.attributes.len();
            let _charge = HitCharge::record(self.batch.memory, groups.measure_bytes(measure_hit));
            let filter = add_group_filter(search.query.filter, &round.group_filter)?;
            let mut part = search.get_first_round();
            (part.query.k, part.query.filter) = (round.k, filter.as_ref());
            part.group_filter = &round.group_filter;
            let merged = self.run_search(&part, plan.take()).await?;
            let scale = merged.scale;
            let hits = merged.into_hits().into_iter().map(|mut hit| {
                let values = grouping.attribute.list_values(&hit.attributes);
                let rank = rank_hit(scale, &hit, self.batch.own_rows);
                if !search.include_attributes {
                    hit.attributes = String::new();
                }
                let key = std::mem::take(&mut hit.id);
                (
                    Ranked {
                        rank,
                        key,
                        item: hit,
                    },
                    values.unwrap_or_default(),
                )
            });
            match groups.finish_round(hits.collect()) {
                Some(next) => round = next,
                None => break,
            }
        }
        let mut hits = Vec::from_iter(groups.into_hits());
        // Ties from several rounds are ordered by id too.
        hits.sort();
        let create_hit = |Ranked { key, item, .. }: Ranked<String, Hit>| Hit {
            id: key,
            attributes: match search.projection {
                Some(projection) if search.include_attributes => projection.apply(&item.attributes),
                _ => item.attributes,
            },
            ..item
        };
        Ok(hits.into_iter().map(create_hit).collect())
    }
}
