//! Edges store an object once, so a studio must show that it has the bytes before it may list them.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::time::Duration;

use tidecast_store::{CopyState, Possession, PossessionCheck, Store};
use tidecast_wire::ids::Name;
use tidecast_wire::layout::Layout;

/// How much is read between two looks at whether the caller is still there.
const STEP_BYTES: usize = 32 << 20;
/// The pause while a copy is being filled or mended.
const COPY_WAIT: Duration = Duration::from_millis(20);

/// The claims of the holds that are open.
#[derive(Default)]
pub(super) struct Claims(Mutex<Vec<Weak<Claim>>>);

/// A caller's word that it has the bytes which it wants to list under a name.
pub(super) struct Claim {
    name: Name,
    layout: Layout,
    proof: Possession,
    blocks_read: AtomicU32,
    is_true: OnceLock<bool>,
}

impl Claims {
    pub fn open(&self, name: Name, layout: Layout, proof: Possession) -> Arc<Claim> {
        let (blocks_read, is_true) = Default::default();
        let claim = Arc::new(Claim { name, layout, proof, blocks_read, is_true });
        let mut claims = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        claims.retain(|other| other.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        claim
    }

    /// Whether the studio with this prefix has one, though it may not be judged yet.
    pub fn is_open(&self, prefix: &str, layout: &Layout) -> bool {
        self.any(|it| it.name.as_str().starts_with(prefix) && it.layout == *layout)
    }

    pub fn is_proven(&self, name: &Name, layout: &Layout) -> bool {
        self.any(|it| (&it.name, &it.layout, it.is_true.get()) == (name, layout, Some(&true)))
    }

    fn any(&self, test: impl Fn(&Claim) -> bool) -> bool {
        let claims = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        claims.iter().filter_map(Weak::upgrade).any(|claim| test(&claim))
    }
}

impl Claim {
    /// Waits for the edge's own copy, and judges the claim by it.
    pub async fn judge(&self, store: &Store) {
        let mut check = PossessionCheck::new(&self.name);
        while check.blocks() < self.layout.blocks() {
            let (copy, most) = (store.object(&self.layout), STEP_BYTES >> self.layout.block_log2());
            let step = tokio::task::spawn_blocking(move || {
                (copy.is_some_and(|copy| check.read(&copy, most.max(1)).is_ok()), check)
            });
            let Ok((has_read, further)) = step.await else { return };
            check = further;
            self.blocks_read.store(check.blocks(), Relaxed);
            if !has_read {
                tokio::time::sleep(COPY_WAIT).await;
            }
        }
        self.is_true.get_or_init(|| check.confirms(self.proof));
    }

    /// What the caller is told of a copy, which is of no use to it until the claim is proven.
    pub fn qualify(&self, copy: CopyState) -> CopyState {
        match (copy, self.is_true.get()) {
            (_, Some(false)) => {
                CopyState::Failed { cause: "the file's bytes are not those of its hash".into() }
            }
            (CopyState::Sound, None) => {
                CopyState::Checking { blocks: self.blocks_read.load(Relaxed) }
            }
            (copy, _) => copy,
        }
    }
}
