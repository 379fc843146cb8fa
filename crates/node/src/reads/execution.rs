//! The one path of a read, whether a client or a coordinator sent it, alone or in a frame.
//!
//! [`try_read`] answers it within a batch, from a view that the batch shares. Only a read that must
//! wait, ask other nodes or leave the thread continues as a future, in [`resume_read`].

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::future::BoxFuture;
use prost::Message;
use tidegate_core::{Error, Result};
use tidegate_index::ReadView;
use tidegate_store::disk::{DamagedRow, run_cached_read, run_disk_read};

use super::{admit_response, build_not_ready_error};
use crate::executor::{
    BatchContext, Executor, Flow, ReadSchedule, ThreadKind, ViewCache, run_for_time_slice,
};
use crate::gate::GateOutcome;
use crate::{ResponseAccount, ResponseCharge};

/// A validated read, bound to the node that answers it.
pub(crate) trait Read: Send + Sync + Sized + 'static {
    type Response: Message + 'static;

    fn get_executor(&self) -> &Arc<Executor>;

    /// `key_hash` is that of the key which has sent the request to this node.
    fn get_flow(&self, key_hash: u64) -> Flow;

    fn get_schedule(&self) -> ReadSchedule;

    /// Returns whether the read may be shed although it is cheap.
    fn is_sheddable(&self) -> bool {
        true
    }

    /// Returns a view that can answer the read, or `None` if that needs a wait.
    fn try_open_view(&mut self, views: &mut ViewCache) -> Result<Option<Arc<ReadView>>>;

    /// Waits for such a view, or for the answer of other nodes. The future is boxed, so that the
    /// future of a read that does not wait stays small.
    fn wait_for_view(&mut self) -> BoxFuture<'_, Result<GateOutcome<ReadView, Self::Response>>>;

    /// Returns whether the read would delay the other requests of an I/O thread.
    fn is_bulk(&self, view: &ReadView) -> bool;

    /// Returns how the read continues if it takes longer than a time slice on `view`.
    fn defer_bulk(&mut self, view: Arc<ReadView>) -> Deferral {
        Deferral::Bulk(view)
    }

    /// Returns the response, or `None` if other nodes must complete it. A read that was deferred as
    /// expensive always has a response.
    fn build_response(&mut self, view: &ReadView) -> Result<Option<Self::Response>>;
}

/// Why a batch has not answered a read.
pub(crate) enum Deferral {
    /// It must wait for a view or for other nodes.
    Pending,
    /// It takes longer than a time slice on this view.
    Bulk(Arc<ReadView>),
    /// It is on an I/O thread, and is expected to need rows of this view that are not cached.
    Cold(Arc<ReadView>),
}

/// Answers `read` with `respond`, from `view` or else from a view of the batch.
pub(super) fn try_read<R: Read, T>(
    read: &mut R,
    view: Option<Arc<ReadView>>,
    context: &mut BatchContext,
    respond: impl FnOnce(&mut R, &ReadView) -> Result<Option<T>>,
) -> Result<ControlFlow<T, Deferral>> {
    if context.should_shed && read.is_sheddable() {
        return Err(read.get_executor().shed_read());
    }
    let view = match view {
        None => read.try_open_view(&mut context.views)?,
        view => view,
    };
    let Some(view) = view else {
        return Ok(ControlFlow::Continue(Deferral::Pending));
    };
    if read.is_bulk(&view) {
        return Ok(ControlFlow::Continue(read.defer_bulk(view)));
    }
    let may_wait_for_disk = context.thread_kind == ThreadKind::Worker;
    if !may_wait_for_disk && view.is_cold() {
        context.cold_count += 1;
        return Ok(ControlFlow::Continue(Deferral::Cold(view)));
    }
    let start = context.get_slice_start();
    let run = || run_for_time_slice(start, || respond(read, &view));
    let output = if may_wait_for_disk {
        let (output, needs_disk) =
            run_disk_read(run).map_err(|DamagedRow| build_damage_error(&view))?;
        view.record_disk_use(needs_disk);
        Some(output)
    } else {
        run_cached_read(run).map_err(|DamagedRow| build_damage_error(&view))?
    };
    if let Some(Some(result)) = output {
        context.answered_count += 1;
        return Ok(result?.map_or(ControlFlow::Continue(Deferral::Pending), ControlFlow::Break));
    }
    let needs_disk = output.is_none();
    if needs_disk {
        view.record_disk_use(true);
    }
    Ok(ControlFlow::Continue(match read.defer_bulk(view) {
        Deferral::Bulk(view) if needs_disk => Deferral::Cold(view),
        deferral => deferral,
    }))
}

fn build_damage_error(view: &ReadView) -> Error {
    let message = "a row file of this node is damaged; another replica can answer the read";
    build_not_ready_error(message, view.get_watermark())
}

/// Answers a read that arrived alone. It joins the next batch of the calling thread.
pub(crate) fn execute_read<R: Read>(read: R) -> impl Future<Output = Result<R::Response>> {
    resume_read(Box::new(read), None)
}

/// Answers `read`, whose last attempt ended with `deferral`.
pub(super) async fn resume_read<R: Read>(
    mut read: Box<R>,
    mut deferral: Option<Deferral>,
) -> Result<R::Response> {
    let executor = Arc::clone(read.get_executor());
    let account = ResponseAccount::get_current();
    let flow = read.get_flow(account.key_hash);
    let respond = move |read: &mut R, view: &ReadView| {
        account.run_function(|| build_charged_response(read, view))
    };
    loop {
        let is_cold = matches!(deferral, Some(Deferral::Cold(_)));
        let view = match deferral {
            None => None,
            Some(Deferral::Pending) => match read.wait_for_view().await? {
                GateOutcome::Local(view, _) => Some(Arc::new(view)),
                GateOutcome::Forwarded(response) => return admit_response(response),
            },
            Some(Deferral::Cold(view)) => Some(view),
            Some(Deferral::Bulk(view)) => {
                let schedule = read.get_schedule();
                let respond = move || {
                    let (output, needs_disk) = run_disk_read(|| respond(&mut read, &view))
                        .map_err(|DamagedRow| build_damage_error(&view))?;
                    view.record_disk_use(needs_disk);
                    output
                };
                let output = executor.run_bulk(flow, schedule, respond).await??;
                return Ok(output.expect("a bulk read needs no other node").0);
            }
        };
        let attempt = move |context: &mut _| (try_read(&mut *read, view, context, respond), read);
        let (outcome, returned_read) = match is_cold {
            true => executor.run_on_worker(flow, attempt).await?,
            false => executor.run_interactive(flow, attempt).await?,
        };
        match outcome? {
            ControlFlow::Break((response, _charge)) => return Ok(response),
            ControlFlow::Continue(cause) => (read, deferral) = (returned_read, Some(cause)),
        }
    }
}

/// The charge covers the response until the caller polls for it, which a stalled stream may never do.
fn build_charged_response<R: Read>(
    read: &mut R,
    view: &ReadView,
) -> Result<Option<(R::Response, Option<ResponseCharge>)>> {
    let Some(response) = read.build_response(view)? else {
        return Ok(None);
    };
    let charge = ResponseCharge::admit(response.encoded_len())?;
    Ok(Some((response, charge)))
}
