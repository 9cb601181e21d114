//! Arithmetic in GF(2^8), with AES's polynomial, which x86's GFNI multiplies by directly.

/// x^8 + x^4 + x^3 + x + 1, less its top bit.
const POLYNOMIAL: u8 = 0x1b;
const ORDER: usize = 255;

/// Powers of the generator x + 1, twice over so that two logarithms can be added unreduced.
static EXP: [u8; 2 * ORDER] = {
    let mut table = [1; 2 * ORDER];
    let mut power = 1;
    while power < table.len() {
        table[power] = table[power - 1] ^ double(table[power - 1]);
        power += 1;
    }
    table
};

static LOG: [u8; 256] = {
    let mut table = [0; 256];
    let mut power = 0;
    while power < ORDER {
        table[EXP[power] as usize] = power as u8;
        power += 1;
    }
    table
};

/// Multiplies by x.
pub const fn double(a: u8) -> u8 {
    a << 1 ^ if a & 0x80 == 0 { 0 } else { POLYNOMIAL }
}

pub const fn mul(a: u8, b: u8) -> u8 {
    if a == 0 || b == 0 { 0 } else { EXP[log(a) + log(b)] }
}

/// Divides one non-zero element by another.
pub fn div(a: u8, b: u8) -> u8 {
    debug_assert!(a != 0 && b != 0);
    EXP[log(a) + ORDER - log(b)]
}

const fn log(a: u8) -> usize {
    LOG[a as usize] as usize
}
