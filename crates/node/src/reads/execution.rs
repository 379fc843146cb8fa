//! The one path of a read, whether a client or a coordinator sent it, alone or in a frame.
//!
//! [`try_read`] answers it within a batch, from a view that the batch shares. Only a read that must
//! wait, be forwarded or leave the thread continues as a future, in [`resume_read`].

use std::ops::ControlFlow;
use std::sync::Arc;

use prost::Message;
use tidegate_core::Result;
use tidegate_index::ReadView;

use super::admit_response;
use crate::executor::{BatchContext, Executor, ReadSchedule, ViewCache, run_for_time_slice};
use crate::gate::GateOutcome;
use crate::{ResponseAccount, ResponseCharge};

/// A validated read, bound to the node that answers it.
pub(crate) trait Read: Send + Sync + Sized + 'static {
    type Response: Message + 'static;

    fn get_executor(&self) -> &Arc<Executor>;

    fn get_schedule(&self) -> ReadSchedule;

    /// Returns whether the read may be shed although it is cheap.
    fn is_sheddable(&self) -> bool {
        true
    }

    /// Returns a view that can answer the read, or `None` if that needs a wait.
    fn try_open_view(&self, views: &mut ViewCache) -> Result<Option<Arc<ReadView>>>;

    /// Waits for such a view, or for another node's answer.
    fn wait_for_view(
        &self,
    ) -> impl Future<Output = Result<GateOutcome<ReadView, Self::Response>>> + Send;

    /// Returns whether the read would delay the other requests of an I/O thread.
    fn is_expensive(&self, view: &ReadView) -> bool;

    fn build_response(&self, view: &ReadView) -> Result<Self::Response>;
}

/// Why a batch has not answered a read.
pub(super) enum Deferral {
    /// No view can answer it yet.
    Lagging,
    /// It takes longer than a time slice on this view.
    Expensive(Arc<ReadView>),
}

/// Answers `read` with `respond`, from `view` or else from a view of the batch.
pub(super) fn try_read<R: Read, T>(
    read: &R,
    view: Option<Arc<ReadView>>,
    context: &mut BatchContext,
    respond: impl FnOnce(&R, &ReadView) -> Result<T>,
) -> Result<ControlFlow<T, Deferral>> {
    if context.should_shed && read.is_sheddable() {
        return Err(read.get_executor().shed_read());
    }
    let view = match view {
        None => read.try_open_view(&mut context.views)?,
        view => view,
    };
    let Some(view) = view else {
        return Ok(ControlFlow::Continue(Deferral::Lagging));
    };
    if !read.is_expensive(&view)
        && let Some(result) = run_for_time_slice(context.now, || respond(read, &view))
    {
        return result.map(ControlFlow::Break);
    }
    Ok(ControlFlow::Continue(Deferral::Expensive(view)))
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
    let respond = move |read: &R, view: &ReadView| {
        account.run_function(|| build_charged_response(read, view))
    };
    loop {
        let view = match deferral {
            None => None,
            // Boxed, so that the future of a read that does not lag stays small.
            Some(Deferral::Lagging) => match Box::pin(read.wait_for_view()).await? {
                GateOutcome::Local(view, _) => Some(Arc::new(view)),
                GateOutcome::Forwarded(response) => return admit_response(response),
            },
            Some(Deferral::Expensive(view)) => {
                let schedule = read.get_schedule();
                let respond = move || respond(&read, &view);
                return Ok(executor.run_expensive(schedule, respond).await??.0);
            }
        };
        let attempt =
            executor.run_cheap(move |context| (try_read(&*read, view, context, respond), read));
        let (outcome, returned_read) = attempt.await?;
        match outcome? {
            ControlFlow::Break((response, _charge)) => return Ok(response),
            ControlFlow::Continue(cause) => (read, deferral) = (returned_read, Some(cause)),
        }
    }
}

/// The charge covers the response until the caller polls for it, which a stalled stream may never do.
fn build_charged_response<R: Read>(
    read: &R,
    view: &ReadView,
) -> Result<(R::Response, Option<ResponseCharge>)> {
    let response = read.build_response(view)?;
    let charge = ResponseCharge::admit(response.encoded_len())?;
    Ok((response, charge))
}
