//! Symbols that have no place in a block's own buffer.

/// A few symbols of one size, by number. It takes no memory until the first arrives.
#[derive(Default)]
pub struct SymbolBuffer {
    numbers: Vec<u8>,
    bytes: Vec<u8>,
}

impl SymbolBuffer {
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// Makes room for a symbol that is not on the symbol buffer.
    pub fn push(&mut self, number: u8, size: usize) -> &mut [u8] {
        let start = self.bytes.len();
        self.numbers.push(number);
        self.bytes.resize(start + size, 0);
        &mut self.bytes[start..]
    }

    pub fn get_mut(&mut self, number: u8) -> Option<&mut [u8]> {
        self.iter_mut().find(|(held, _)| *held == number).map(|(_, bytes)| bytes)
    }

    pub fn remove(&mut self, number: u8) {
        if let Some(place) = self.numbers.iter().position(|&held| held == number) {
            let size = self.symbol_size();
            self.numbers.remove(place);
            self.bytes.drain(place * size..(place + 1) * size);
        }
    }

    /// Newest first.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u8, &mut [u8])> {
        let size = self.symbol_size();
        self.numbers.iter().copied().zip(self.bytes.chunks_exact_mut(size)).rev()
    }

    fn symbol_size(&self) -> usize {
        self.bytes.len().checked_div(self.len()).unwrap_or(1)
    }
}
