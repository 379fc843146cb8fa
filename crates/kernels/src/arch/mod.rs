//! Run-time selection of the instruction set, and one module of kernels for each set.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx2_tables;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
#[cfg(target_arch = "x86_64")]
mod avx512_tables;
pub(crate) mod lanes;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
pub(crate) mod scalar;

use std::sync::LazyLock;

/// The environment variable that selects `avx512`, `avx2`, `neon` or `scalar` kernels.
pub const INSTRUCTION_SET_VARIABLE: &str = "TIDEGATE_INSTRUCTION_SET";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Level {
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "aarch64")]
    Neon,
    Scalar,
}

/// An instruction set. Holding a value proves that this CPU supports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionSet(Level);

impl InstructionSet {
    /// Returns the sets that this CPU supports, fastest first.
    pub fn list_supported() -> Vec<Self> {
        let mut levels = Vec::new();
        #[cfg(target_arch = "x86_64")]
        if avx2::is_supported() {
            levels.extend(avx512::is_supported().then_some(Level::Avx512));
            levels.push(Level::Avx2);
        }
        #[cfg(target_arch = "aarch64")]
        levels.extend(std::arch::is_aarch64_feature_detected!("neon").then_some(Level::Neon));
        levels.push(Level::Scalar);
        levels.into_iter().map(Self).collect()
    }

    /// Returns the set named by [`INSTRUCTION_SET_VARIABLE`], or else the fastest supported one.
    #[inline]
    pub fn get_active() -> Self {
        static ACTIVE: LazyLock<InstructionSet> = LazyLock::new(InstructionSet::select);
        *ACTIVE
    }

    /// Returns the name that [`INSTRUCTION_SET_VARIABLE`] accepts for this set.
    pub fn get_name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            #[cfg(target_arch = "aarch64")]
            Level::Neon => "neon",
            Level::Scalar => "scalar",
        }
    }

    #[inline]
    pub(crate) fn get_level(self) -> Level {
        self.0
    }

    fn select() -> Self {
        let supported = Self::list_supported();
        let Ok(name) = std::env::var(INSTRUCTION_SET_VARIABLE) else {
            return supported[0];
        };
        let names: Vec<_> = supported.iter().map(|set| set.get_name()).collect();
        let index = names.iter().position(|&candidate| candidate == name);
        supported[index.unwrap_or_else(|| {
            eprintln!(
                "warning: {INSTRUCTION_SET_VARIABLE} is {name:?}, expected one of {names:?} on \
                 this CPU; using {}",
                names[0]
            );
            0
        })]
    }
}

/// Calls the kernel `$name` from the module of the instruction set `$set`.
///
/// Kernels accept any arguments without undefined behavior; their only requirement is CPU support.
macro_rules! dispatch {
    ($set:expr, $name:ident($($argument:expr),* $(,)?)) => {
        match $set.get_level() {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: an `InstructionSet` exists only for features that the CPU supports.
            $crate::arch::Level::Avx512 => unsafe { $crate::arch::avx512::$name($($argument),*) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            $crate::arch::Level::Avx2 => unsafe { $crate::arch::avx2::$name($($argument),*) },
            #[cfg(target_arch = "aarch64")]
            // SAFETY: as above.
            $crate::arch::Level::Neon => unsafe { $crate::arch::neon::$name($($argument),*) },
            $crate::arch::Level::Scalar => $crate::arch::scalar::$name($($argument),*),
        }
    };
}
pub(crate) use dispatch;

/// Runs `body` compiled for the active instruction set, so that its loops can use wide vectors.
///
/// Only inlined code benefits: mark the closure and the functions that it calls `#[inline(always)]`.
#[inline]
pub fn run_vectorized<R>(body: impl FnOnce() -> R) -> R {
    dispatch!(InstructionSet::get_active(), run(body))
}
